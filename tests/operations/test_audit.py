"""The audit passes an honest store, and finds each violation in a chain whose newest version was altered."""

import contextlib
import json

import pytest
from msgspec.structs import replace

from tests.support.cluster import AGGREGATOR_ID, run_cluster, wait_until
from volary.client.store_client import StoreClient
from volary.identity.roster import compute_roster_hash
from volary.identity.signatures import Signer
from volary.operations.audit import AuditScope, audit_store
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import RejectedUpdate, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import InputError, Reason, RefusalError
from volary.protocol.messages import Acknowledgement
from volary.protocol.roster import Parameters, Signature
from volary.protocol.update import UpdateStatement, compute_update_id, decode_envelope, encode_envelope
from volary.store.config import RetentionConfig
from volary.trainer.state import ACKNOWLEDGEMENTS_FILE_NAME, StateDirectory

pytestmark = pytest.mark.integration

HEAD_VERSION = 3
OTHER_HASH = "0" * 64


class AlteredClient(StoreClient):
    """Reports `manifest` and `record` as the newest version, with consistent hashes."""

    async def load_head(self):
        self.verified = await super().poll_head()
        self.manifest = self.verified.manifest
        self.record = await self.get_record(self.manifest.record_hash)
        self.roster = await super().get_roster()

    async def get_record(self, name):
        return decode_object(await super().get_blob(BlobKind.CHAIN, name), VersionRecord)

    def encode_manifest(self):
        return encode_object(replace(self.manifest, record_hash=compute_hash(encode_object(self.record))))

    async def poll_head(self):
        return replace(self.verified, head=replace(self.verified.head, hash=compute_hash(self.encode_manifest())))

    async def iterate_manifests(self, first, last, *options):
        async for page in super().iterate_manifests(first, last, *options):
            yield [*page[:-1], self.encode_manifest()] if last == HEAD_VERSION else page

    async def get_blob(self, kind, name):
        record = encode_object(self.record)
        return record if name == compute_hash(record) else await super().get_blob(kind, name)

    async def get_roster(self):
        return self.roster

    def alter_seal(self, **changes):
        self.manifest = replace(self.manifest, seal=replace(self.manifest.seal, **changes))

    def alter_update(self, **changes):
        first, *others = self.record.merged
        self.record = replace(self.record, merged=(replace(first, **changes), *others))

    def reject_update(self, reason):
        first, *others = self.record.merged
        rejected = RejectedUpdate(first.update_id, first.trainer, first.base_version, reason)
        self.record = replace(self.record, merged=tuple(others), rejected=(rejected,))


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    parameters = Parameters(buffer_size=3, max_byzantine_count=0, max_staleness=1, rule="mean")
    with run_cluster(tmp_path_factory.mktemp("audit"), parameters=parameters) as cluster:
        cluster.call(cluster.commit_versions(HEAD_VERSION))
        yield cluster


@pytest.fixture
def client(store):
    client = store.call(store.enter_async_context(AlteredClient(store.get_client_config(AGGREGATOR_ID))))
    store.call(client.load_head())
    return client


def find_codes(store, client, **scope):
    return {finding.code for finding in store.call(audit_store(client, AuditScope(**scope))).findings}


def test_unaltered_chain_passes(store, client):
    report = store.call(audit_store(client, AuditScope(recomputed_versions=None)))
    assert (report.findings, report.merged_count, report.recomputed_versions) == ([], 9, [3, 2, 1])


@pytest.mark.parametrize(
    ("alter", "code"),
    [
        (lambda client: client.alter_update(base_version=0), "inadmissible_merge"),
        (lambda client: client.alter_update(base_version=HEAD_VERSION), "inadmissible_merge"),
        (lambda client: client.alter_update(trainer="unlisted/trainer"), "inadmissible_merge"),
        (lambda client: client.alter_update(trainer=client.record.merged[1].trainer), "duplicate_trainer"),
        (lambda client: client.alter_update(weight=0.0), "invalid_outcome"),
        (lambda client: client.alter_update(weight=float("nan")), "invalid_outcome"),
        (lambda client: client.reject_update(""), "invalid_outcome"),
        (lambda client: client.reject_update("stale"), "invalid_outcome"),
        (lambda client: client.alter_seal(max_staleness=9), "seal_invalid"),
        (lambda client: client.alter_seal(version=9), "seal_invalid"),
        (lambda client: client.alter_seal(roster_hash=OTHER_HASH), "roster_invalid"),
    ],
)
def test_altered_record_or_seal_is_found(store, client, alter, code):
    alter(client)
    assert code in find_codes(store, client)


@pytest.mark.parametrize("field", ["parent", "genesis_hash"])
def test_broken_link_is_found(store, client, field):
    client.manifest = replace(client.manifest, **{field: OTHER_HASH})
    assert find_codes(store, client) == {"chain_broken"}


def test_update_in_two_versions_is_found(store, client):
    header, _ = store.create_update(store.trainer_ids[0])
    client.alter_update(update_id=compute_update_id(header))
    assert find_codes(store, client) == {"duplicate_outcome"}


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no hash ties the listed outcomes to a record")
def test_update_in_two_versions_is_found_without_reading_records(store, client):
    header, _ = store.create_update(store.trainer_ids[0])
    client.alter_update(update_id=compute_update_id(header))
    if not find_codes(store, client, can_read_records=False):
        pytest.fail("the audit takes the outcomes as they are listed")


def test_buffer_below_k_is_found(store, client):
    client.record = replace(client.record, merged=client.record.merged[1:])
    assert find_codes(store, client) == {"buffer_too_small"}


@pytest.mark.parametrize(("rule_version", "expected"), [(8, set()), (9, {"buffer_too_small"})])
def test_destroyed_payload_counts_towards_k_only_before_rule_version_9(store, client, rule_version, expected):
    first, *others = client.record.merged
    rejected = RejectedUpdate(first.update_id, first.trainer, first.base_version, "payload_unavailable")
    client.record = replace(client.record, merged=tuple(others), rejected=(rejected,))
    seal = replace(client.manifest.seal, rule_version=rule_version, unavailable_ids=(first.update_id,))
    client.manifest = replace(client.manifest, seal=seal)
    assert find_codes(store, client) == expected


def test_roster_that_no_admin_signed_is_found(store, client):
    roster, signed = client.roster
    successor = replace(roster, number=1, parent=compute_roster_hash(signed))
    client.roster = successor, Signer(store.consortium.credentials[store.replica_ids[0]]).sign(successor)
    assert find_codes(store, client) == {"roster_invalid"}


@pytest.mark.parametrize("part", ["delta", "weight", "trainer"])
def test_wrong_version_is_found_only_by_recomputation(store, client, part):
    if part == "delta":
        client.manifest = replace(client.manifest, delta_hash=OTHER_HASH)
    elif part == "trainer":
        *others, last = client.record.merged
        client.record = replace(client.record, merged=(*others, replace(last, trainer=store.trainer_ids[3])))
    else:
        client.alter_update(weight=0.123)
    assert find_codes(store, client) == set()
    assert find_codes(store, client, recomputed_versions=[HEAD_VERSION]) == {"wrong_version"}


def test_acknowledged_update_without_an_outcome_is_found(store, client, tmp_path):
    signer, merged = Signer(store.consortium.credentials[store.replica_ids[0]]), client.record.merged[0]
    with contextlib.closing(StateDirectory(tmp_path, merged.trainer)) as state:
        for update_id, expected_codes in ((merged.update_id, set()), (OTHER_HASH, {"update_lost"})):
            acknowledgement = Acknowledgement(0, update_id, merged.trainer, HEAD_VERSION, merged.base_version)
            state.append_acknowledgement(signer.sign(acknowledgement))
            with (tmp_path / ACKNOWLEDGEMENTS_FILE_NAME).open("a") as file:
                file.write('{"body": "incomplete')
            assert find_codes(store, client, state_directories=[tmp_path]) == expected_codes


@pytest.mark.parametrize("cluster", [{"retention": RetentionConfig(update_versions=2)}], indirect=True)
def test_recomputation_covers_what_is_retained_and_readable(cluster, run_volary):
    cluster.call(cluster.commit_versions(6))
    cluster.call(wait_until(lambda: len(cluster.replicas[0].blobs.directory.payloads.list_locations()) <= 6))
    assert json.loads(run_volary("audit aggregator.toml --json", exit_code=3))["recomputed_versions"][:2] == [6, 5]
    with pytest.raises(RefusalError) as raised:
        run_volary("audit aggregator.toml --recompute 1")
    assert raised.value.reason is Reason.NOT_RETAINED
    assert json.loads(run_volary("audit observer.toml --json", exit_code=3))["recomputed_versions"] == []
    with pytest.raises(InputError, match="role"):
        run_volary("audit observer.toml --recompute 6")


@pytest.mark.parametrize(("fault", "count"), [("missing", 99), ("of another update", 99), ("missing", 1)])
def test_update_without_its_trainers_signature_is_found_unless_a_copy_has_it(store, client, monkeypatch, fault, count):
    (replica,) = store.replicas.values()
    update_id, read_blob, served = client.record.merged[0].update_id, replica.blobs.read_blob, []

    async def read_altered_blob(kind, name):
        data = await read_blob(kind, name)
        if name != update_id or len(served) >= count:
            return data
        served.append(name)
        header, payload = decode_envelope(data)
        signed = Signer(store.consortium.credentials[header.trainer]).sign(UpdateStatement(OTHER_HASH))
        signature = None if fault == "missing" else Signature(signed.certificate, signed.signature)
        return encode_envelope(header, payload, signature)

    monkeypatch.setattr(replica.blobs, "read_blob", read_altered_blob)
    assert find_codes(store, client, recomputed_versions=[HEAD_VERSION]) == ({"wrong_version"} if count > 1 else set())
    assert served
