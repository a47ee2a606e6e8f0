"""One replica of three mutates each field of each answer to its peers. The honest ones must stay correct."""

import asyncio
import contextlib
import random
from collections import defaultdict
from types import SimpleNamespace

import msgspec
import pytest

from tests.support.archiving import shorten_segments, wait_until_archived
from tests.support.cluster import Cluster, wait_until
from tests.support.mutations import ENDLESS, TRICKLING, LyingServer, list_mutations
from volary.client.download import download_version
from volary.client.responses import MAX_MESSAGE_SIZE, decode_json
from volary.client.transport import Request, Transport
from volary.identity.certificates import REPLICA_DNS_NAME
from volary.identity.tls import create_client_context
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import HeadStatement, Status
from volary.protocol.statements import EvaluationStatement
from volary.store.chain.history import load_page, read_local_page
from volary.store.commit.scheduler import rank_replicas
from volary.store.config import RetentionConfig
from volary.store.monitoring.evaluation import RollbackPreparation
from volary.store.monitoring.report_pool import ReportCursor
from volary.store.peers import calls, limits, replication
from volary.store.peers.limits import BLOB_LIMITS, MESSAGE_LIMITS, CallLimits, DeadlineError
from volary.store.quorum.verdicts import Verdict
from volary.store.segments.encoding import MANIFEST_PART, decode_manifests
from volary.store.supervisor import messages
from volary.store.supervisor.decisions import Action, decide_start, find_required_version
from volary.store.supervisor.gate import Admit, decide_gate

pytestmark = pytest.mark.integration

SEED = 46017
SOCKET_BUFFER_BYTES = 32 * 2**20
LIAR_ID = "store0/replica"


@pytest.fixture
async def store(tmp_path, monkeypatch):
    """`store.replica` is honest, and asks the liar first. A task's exception fails the test."""
    for module in (calls, replication):
        monkeypatch.setattr(module, "random", SimpleNamespace(sample=lambda peers, _: sorted(peers)))
    errors = []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
    with LyingServer() as liar:
        async with Cluster(
            tmp_path, replica_count=3, retention=RetentionConfig(update_versions=2, snapshot_interval=2)
        ) as cluster:
            liar.url, replica = cluster.urls[0], cluster.replicas[1]
            head = await cluster.commit_versions(2)
            await wait_until(lambda: all(2 in item.snapshots.by_version for item in cluster.replicas.values()))
            context = create_client_context(cluster.consortium.credentials[cluster.admin_id])
            cluster.push_async_callback((transport := Transport(context, REPLICA_DNS_NAME)).aclose)
            yield SimpleNamespace(cluster=cluster, liar=liar, replica=replica, head=head, transport=transport)
            assert not any(task.done() for task in cluster._tasks.values())
    assert [context for context in errors if "never retrieved" in context["message"]] == []


async def retry_until_available(operation):
    """A busy core can make an honest peer late. Any error except UnavailableError fails the test."""

    async def attempt_operation():
        with contextlib.suppress(UnavailableError):
            return [await operation()]

    return (await wait_until(attempt_operation))[0]


async def wait_for_peers(store):
    await wait_until(lambda: len(store.replica.peers.list_reachable_peers()) == 2)


async def check_status(store):
    for path in ("/v1/status", "/metrics", "/v1/dashboard"):
        body = await store.transport.send_request(
            store.cluster.urls[1], Request("GET", path, max_size=MAX_MESSAGE_SIZE), 60
        )
        if path == "/v1/status":
            replicas = decode_json(body, Status).replicas
            assert [(item.member_id, item.url) for item in replicas] == list(
                zip(store.cluster.replica_ids, store.cluster.urls, strict=True)
            )


async def prepare_health(store):
    async def check_health():
        await store.replica.peers._check_health(LIAR_ID, store.liar.url)
        assert store.replica.peers.get_health(LIAR_ID).heartbeat_seconds.keys() <= {*store.cluster.replica_ids[1:]}
        assert set(rank_replicas(store.replica.list_replica_health(), 1)) <= set(store.cluster.replica_ids)
        await store.replica.archive.update_plan()
        await check_status(store)

    return "health", None, check_health


async def prepare_contacts(store):
    contacts = store.replica.contacts
    store.cluster.replicas[0].contacts.record_trainer("bank0/trainer", '{"recent_discard_count": 1}')

    async def check_contacts():
        contacts._handshakes.clear()
        contacts._trainer_times.clear()
        await contacts._fetch_from_peer(LIAR_ID)
        assert {*contacts.get_trainer_ages(), *contacts.get_expiry_times()} <= {
            *store.replica.membership.roster.members
        }
        assert all(age >= 0 for age in contacts.get_trainer_ages().values())
        await check_status(store)

    return "contacts", None, check_contacts


async def prepare_statements(store):
    statement, replica = HeadStatement(0, 2, store.head.head.hash), store.replica

    async def check_certificate():
        signed = await replica.certifier.certify(statement)
        assert replica.verifier.verify_quorum(signed, HeadStatement, replica.membership.quorum) == statement

    return "statements", encode_object([encode_object(statement)]), check_certificate


async def prepare_snapshots(store):
    async def check_snapshots():
        snapshots = store.replica.snapshots
        snapshots._confirmed_snapshots.clear()
        await snapshots.replace_outvoted_snapshots()
        assert snapshots.by_version[2] == expected
        if (snapshot := await snapshots.find_peer_snapshot(2)) is None:
            raise UnavailableError("the honest peer is late")
        assert snapshot == expected

    expected = store.replica.snapshots.by_version[2]
    return f"snapshots/{store.head.head.hash}/2", None, check_snapshots


async def prepare_retention(store):
    async def check_copies():
        if await store.replica.archive.check_replicated(2) < store.replica.config.retention.delta_versions:
            raise UnavailableError("the honest peer is late")

    return f"retention/{store.head.head.hash}/2", None, check_copies


async def prepare_blobs(store):
    async def check_blob():
        assert compute_hash(await store.replica.blobs._fetch_from_peers(BlobKind.DELTA, name)) == name

    name = store.head.manifest.delta_hash
    return f"blobs/delta/{name}", None, check_blob


async def prepare_reads(store):
    async def check_batch():
        await blobs._fetch_batches(LIAR_ID, BlobKind.DELTA, [name])
        assert await blobs.read_locally(BlobKind.DELTA, name) == expected

    blobs, name = store.replica.blobs, store.head.manifest.delta_hash
    expected = await blobs.read_blob(BlobKind.DELTA, name)
    return "reads/delta", encode_object([name]), check_batch


async def prepare_searches(store):
    async def check_search():
        errors = await store.replica.blobs.find_missing_updates(names)
        assert errors.keys() <= set(names)

    names = [compute_hash(b"absent")]
    return "searches", encode_object(names), check_search


async def prepare_history(store):
    async def check_page():
        page, _ = await load_page(empty_blobs, store.replica.peers, name, 8, ())
        assert page and page == expected[: len(page)]

    blobs, name = store.replica.blobs, store.head.head.hash
    expected = await read_local_page(blobs, name, 8)
    packs = SimpleNamespace(read_containing_pack=lambda _: {})
    directory = SimpleNamespace(packs=packs, read_blob=lambda *_: None)
    empty_blobs = SimpleNamespace(directory=directory, read_blob=blobs._fetch_from_peers)
    return f"history/{name}/8", None, check_page


async def prepare_roster(store):
    async def check_roster():
        await store.replica.peers.discover_roster((), store.replica.verifier)
        assert store.replica.membership.hash == store.head.response.roster_hash

    return "roster", None, check_roster


async def prepare_reports(store):
    async def check_reports():
        await store.replica.evaluations._copy_reports(LIAR_ID)
        assert store.replica.evaluations.pool.list_reports() == []

    return "signed-reports", encode_object(ReportCursor()), check_reports


async def prepare_proposal(store):
    async def check_proposal():
        statement = EvaluationStatement(0, 1, "0" * 64, LIAR_ID)
        assert await store.replica.evaluations.check_statement(statement) is not Verdict.CONFIRMED

    store.cluster.replicas[0].evaluations.proposal_data = encode_object(RollbackPreparation(1))
    return "evaluation-proposal", None, check_proposal


async def prepare_checkpoint(store):
    async def check_catalog():
        await segments.fetch_catalog(0, 10**6)
        assert segments.catalog.segments[0] == segment and segments.is_certified(segments.catalog, 0)

    segments, segment = store.replica.segments, store.replica.segments.catalog.segments[0]
    return "checkpoint/0", None, check_catalog


async def prepare_segments(store):
    async def verify_part(part):
        return decode_manifests(part, segment)

    async def check_part():
        if (manifests := await store.replica.peers.fetch_from_any(f"/v1/peer/{path}", verify_part)) is None:
            raise UnavailableError("the honest peer is late")
        assert manifests.encoded[2] == store.head.response.manifest

    segment = store.replica.segments.catalog.segments[0]
    path = f"segments/{segment.file_name}/{MANIFEST_PART}"
    return path, None, check_part


async def prepare_locations(store):
    async def check_lookup():
        assert await store.replica.segments.find_blob(store.head.head.hash) == store.head.response.manifest

    find_locations = store.replica.segments.find_local_locations
    store.replica.segments.find_local_locations = lambda name, *rest: (
        asyncio.sleep(0, ([], False)) if name == store.head.head.hash else find_locations(name, *rest)
    )
    return f"locations/{store.head.head.hash}", None, check_lookup


def create_supervisor_case(operation):
    async def prepare_supervisor(store):
        async def check_decisions():
            """Those of a restart of the honest replica, whose other peer serves, and of its periodic comparison."""
            reports = await peers.collect_reports() | {peers.member_id: supervisor._create_report()}
            barriers, urls = await peers.collect_barriers(reports), peers.get_peer_urls()
            if "store2/replica" not in barriers:
                raise UnavailableError("the honest peer is late")
            assert decide_start(peers.member_id, urls, reports, 0.0, 0, supervisor._settings) is Action.START
            assert find_required_version(supervisor._binary.version, reports) is None
            assert supervisor._select_resumed_members(reports) is None
            by_url = [{urls[key]: value for key, value in items.items()} for items in (reports, barriers)]
            assert decide_gate(urls[peers.member_id], supervisor._directory.summary.etcd_id, *by_url) == Admit()
            if isinstance(operation, messages.GetLedgerState):
                await supervisor._member.ledger_check.compare_ledgers()
            await peers.collect_absences("store2/replica", [LIAR_ID])

        supervisor, peers = store.replica.supervisor, store.replica.supervisor._peers
        return "supervisor", encode_object(messages.Request(peers.member_id, operation)), check_decisions

    return prepare_supervisor


def replace_reply(true_reply, lie):
    """Return a function that replaces only the supervisor's replies of the same kind as `true_reply`."""

    def list_fields(body):
        return [value is None for value in msgspec.structs.astuple(decode_object(body, messages.Reply))]

    return lambda body: lie if body and list_fields(body) == list_fields(true_reply) else body


CASES = {
    "monitoring": [prepare_contacts, prepare_reports, prepare_proposal, prepare_roster, prepare_health],
    "data": [
        prepare_statements,
        prepare_snapshots,
        prepare_retention,
        prepare_blobs,
        prepare_reads,
        prepare_searches,
        prepare_history,
    ],
    "archive": [prepare_checkpoint, prepare_segments, prepare_locations],
    "supervisor": [
        create_supervisor_case(operation)
        for operation in (
            messages.GetReport(),
            messages.ListMembers(),
            messages.GetLedgerState(1),
            messages.ProbeReplica("store2/replica"),
        )
    ],
}


async def check_each_lie(store, path, request_body, check_result):
    """Return the path's prefix and the lies. They derive from one true answer, which is the last one, and stale."""
    liar, prefix = store.liar, f"/v1/peer/{path.partition('/')[0]}"
    true_body = await retry_until_available(
        lambda: store.replica.peers.fetch_resource(LIAR_ID, f"/v1/peer/{path}", BLOB_LIMITS, request_body)
    )
    bodies = [*list_mutations(true_body, random.Random(SEED)), true_body]
    lies = [replace_reply(true_body, body) if path == "supervisor" else (lambda _, body=body: body) for body in bodies]

    async def check_lie():
        if path != "health":
            await wait_for_peers(store)
        await check_result()
        return liar.lie_counts[prefix] > lie_count

    for lie in (ENDLESS, *lies):
        liar.lies[prefix], lie_count = lie, liar.lie_counts[prefix]
        await wait_until(lambda: retry_until_available(check_lie))
    del liar.lies[prefix]
    return prefix, lies


@pytest.mark.parametrize("group", CASES)
async def test_mutated_answer_changes_no_result(store, group, monkeypatch):
    cluster, admin = store.cluster, await store.cluster.connect(store.cluster.admin_id, 1)
    *_, expected_model = await download_version(admin, 2)
    if group == "archive":
        shorten_segments(monkeypatch)
        await cluster.commit_versions(6)
        await wait_until_archived(cluster, store.head.response.manifest)
    all_lies = defaultdict(list)
    for prepare_case in CASES[group]:
        prefix, lies = await check_each_lie(store, *await prepare_case(store))
        all_lies[prefix] += lies
    rng = random.Random(SEED)
    store.liar.lies = {prefix: lambda body, lies=lies: rng.choice(lies)(body) for prefix, lies in all_lies.items()}
    await cluster.commit_versions(2)
    await admin.pin_version(2)
    assert ((await download_version(admin, 2))[-1] == expected_model).all()
    assert store.liar.max_streamed_size < BLOB_LIMITS.max_size + SOCKET_BUFFER_BYTES


async def test_trickling_answers_end_at_their_deadline_and_delay_no_blob(store, monkeypatch):
    monkeypatch.setattr(replication, "BATCH_LIMITS", CallLimits(2**30, 0.5))
    monkeypatch.setattr(replication, "BLOB_LIMITS", CallLimits(2**30, 3600.0))
    monkeypatch.setattr(limits, "HEDGE_DELAY_SECONDS", 0.1)
    blobs, name = store.replica.blobs, store.head.manifest.delta_hash
    store.liar.lies = dict.fromkeys(("/v1/peer/blobs/delta", "/v1/peer/reads/delta"), TRICKLING)
    with pytest.raises(DeadlineError):
        await store.replica.peers.fetch_resource(LIAR_ID, f"/v1/peer/blobs/delta/{name}", CallLimits(2**30, 0.5))

    async def fetch_blob():
        """The timeout repeats an attempt in which the honest peer was late."""
        await wait_for_peers(store)
        with contextlib.suppress(TimeoutError):
            return await asyncio.wait_for(blobs._fetch_from_peers(BlobKind.DELTA, name), 10)

    assert compute_hash(await wait_until(lambda: retry_until_available(fetch_blob))) == name
    for _ in range(3):
        await blobs._fetch_batches(LIAR_ID, BlobKind.DELTA, names := [name])
        assert names == [name]
    assert store.liar.lie_counts["/v1/peer/reads/delta"] <= 1


async def test_unfinished_answers_of_one_peer_share_a_budget(store, monkeypatch):
    budget, peers = 4 * MESSAGE_LIMITS.max_size, store.replica.peers
    monkeypatch.setattr(calls, "MAX_BYTES_PER_PEER", budget)
    store.liar.lies["/v1/peer/roster"] = ENDLESS

    async def are_all_cut_off():
        requests = [peers.fetch_resource(LIAR_ID, "/v1/peer/roster", CallLimits(budget, 60)) for _ in range(4)]
        errors = await asyncio.gather(*requests, return_exceptions=True)
        return all(f"exceed {budget} bytes" in str(error) for error in errors)

    await wait_until(are_all_cut_off)
    await wait_until(lambda: peers._received_sizes[store.liar.url] < MESSAGE_LIMITS.max_size)


async def test_statements_for_a_silent_signer_are_not_queued_without_limit(store, monkeypatch):
    monkeypatch.setattr("volary.store.quorum.certifier._MAX_QUEUED_COUNT", 5)
    store.liar.lies["/v1/peer/statements"] = TRICKLING
    certifier, statement = store.replica.certifier, HeadStatement(0, 2, store.head.head.hash)
    await wait_for_peers(store)
    for _ in range(20):
        await retry_until_available(lambda: certifier.certify(statement))
        assert certifier._queues[LIAR_ID, HeadStatement].queued_size <= 5
