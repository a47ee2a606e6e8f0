"""An audit continues where the member's last one ended, and reports what a full audit would."""

import contextlib
import json
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tests.support.archiving import shorten_segments, wait_until_archived
from tests.support.cluster import AGGREGATOR_ID, OBSERVER_ID, Cluster
from tests.support.restore import create_backup, lose_disks, restore_store
from tests.support.retention import create_retention
from tests.support.trainers import SINGLE_UPDATE, change_roster
from volary.client.store_client import StoreClient
from volary.identity.signatures import Signer
from volary.operations.audit import AuditScope, audit_store
from volary.operations.audit_position import load_position, save_position
from volary.operations.chain_checker import ChainChecker, Finding, FindingCode
from volary.protocol.chain import Manifest
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.messages import Acknowledgement, RollbackRequest
from volary.store.commit.rollbacks import Rollbacks
from volary.trainer.state import ACKNOWLEDGEMENTS_FILE_NAME, StateDirectory

pytestmark = pytest.mark.integration

OTHER_HASH = "0" * 64


@pytest.fixture(autouse=True)
def shorten_overlap(monkeypatch):
    shorten_segments(monkeypatch)
    monkeypatch.setattr("volary.operations.audit.OVERLAP_VERSION_COUNT", 4)
    monkeypatch.setattr("volary.operations.audit._PAGE_SIZE", 2)


@pytest.fixture
async def store(tmp_path):
    async with Cluster(tmp_path / "cluster", parameters=SINGLE_UPDATE, retention=create_retention(2, 2)) as cluster:
        await cluster.commit_versions(11)
        yield cluster


async def run_audit(store, member_id=AGGREGATOR_ID, **options):
    scope = AuditScope(position_path=store.directory / "audited", can_read_records=member_id != OBSERVER_ID, **options)
    return await audit_store(await store.connect(member_id), scope)


def get_totals(report):
    return report.head_hash, report.roster_count, report.merged_count, report.rejected_count, report.findings


@pytest.mark.parametrize("member_id", [AGGREGATOR_ID, OBSERVER_ID])
async def test_routine_audit_reads_only_recent_versions_and_equals_a_full_one(store, monkeypatch, member_id):
    first_versions, iterate_manifests = [], StoreClient.iterate_manifests
    assert (await run_audit(store, member_id)).first_version == 0
    for expected_version in (8, 14):
        await change_roster(store, lambda roster: roster)
        await store.commit_versions(6)
        with monkeypatch.context() as patch:
            patch.setattr(
                StoreClient,
                "iterate_manifests",
                lambda self, first, *others: first_versions.append(first) or iterate_manifests(self, first, *others),
            )
            routine = await run_audit(store, member_id)
        assert (routine.first_version, routine.findings) == (expected_version, [])
        assert min(first_versions) == expected_version - 1
        first_versions.clear()
        full = await audit_store(await store.connect(AGGREGATOR_ID), AuditScope())
        assert get_totals(routine) == get_totals(full)
    assert routine.roster_count == 3
    assert (await run_audit(store, member_id, is_full=True)).first_version == 0


async def test_position_without_records_or_with_damage_is_not_used(store):
    await run_audit(store, OBSERVER_ID)
    assert (await run_audit(store)).first_version == 0
    path = store.directory / "audited"
    path.write_bytes(path.read_bytes()[1:])
    assert [(await run_audit(store)).first_version for _ in range(2)] == [0, 8]


async def test_earlier_finding_is_reported_again(store):
    await run_audit(store)
    finding, path = Finding(FindingCode.INVALID_OUTCOME, 2, "found earlier"), store.directory / "audited"
    save_position(path, replace(load_position(path), findings=(finding,)))
    for _ in range(2):
        await store.commit_versions(2)
        report = await run_audit(store)
        assert (report.findings, report.verdict) == ([finding], "failed")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a position holds no update IDs")
async def test_second_outcome_of_an_update_before_the_position_is_found(store, monkeypatch):
    await run_audit(store)
    [first_id] = (await (await store.connect(AGGREGATOR_ID)).get_version_updates(1)).merged_ids
    check_version = ChainChecker.check_version

    def check_forged_version(checker, encoded, record, *arguments):
        if decode_object(encoded, Manifest).version == 11:
            record = replace(record, merged=(replace(record.merged[0], update_id=first_id),))
        return check_version(checker, encoded, record, *arguments)

    monkeypatch.setattr(ChainChecker, "check_version", check_forged_version)
    routine, full = await run_audit(store), await run_audit(store, is_full=True)
    assert [finding.code for finding in full.findings] == ["duplicate_outcome"]
    if not routine.findings:
        pytest.fail("only the full audit finds it")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the chain does not hold a rollback's approval")
async def test_rollback_without_an_approval_is_found(tmp_path, monkeypatch):
    monkeypatch.setattr("volary.store.ledger.admin_verifier.SIGNING_RULE_VERSION", 1000)
    async with Cluster(tmp_path) as cluster:
        await cluster.commit_versions(2)
        client, replica = await cluster.connect(AGGREGATOR_ID), cluster.replicas[0]
        rollbacks = Rollbacks(replica.ledger, replica.chain, replica.archive, AsyncMock(), replica.list_replica_health)
        assert await rollbacks.seal_rollback(RollbackRequest(1, 2), cluster.admin_id) == 3
        assert (await client.poll_head(2, 60)).manifest.rollback
        if not (await audit_store(client, AuditScope())).findings:
            pytest.fail("the audit accepts a rollback that no admin has signed")


async def test_replaced_history_is_a_finding_until_a_full_audit(store):
    await run_audit(store)
    position = load_position(path := store.directory / "audited")
    manifest = encode_object(replace(decode_object(position.checker.manifest, Manifest), delta_hash=OTHER_HASH))
    save_position(path, replace(position, checker=replace(position.checker, manifest=manifest)))
    for _ in range(2):
        assert [(item.code, item.version) for item in (await run_audit(store)).findings] == [("chain_broken", 7)]
    assert (await run_audit(store, is_full=True)).findings == (await run_audit(store)).findings == []


async def test_restore_that_loses_the_audited_version_starts_the_audit_again(store):
    backup = await create_backup(store)
    await store.commit_versions(8)
    await run_audit(store)
    await lose_disks(store)
    await restore_store(store, backup)
    await store.commit_versions(8)
    first, second = await run_audit(store), await run_audit(store)
    assert (first.first_version, first.findings, first.merged_count) == (0, [], 19)
    assert second.first_version > 11
    assert get_totals(second) == get_totals(first)


async def test_each_acknowledgement_is_checked_until_its_outcome_is_audited(store, tmp_path):
    signer, trainer = Signer(store.consortium.credentials[store.replica_ids[0]]), store.trainer_ids[0]
    client, directory = await store.connect(AGGREGATOR_ID), tmp_path / "state"

    async def append_acknowledgements(*versions):
        with contextlib.closing(StateDirectory(directory, trainer)) as state:
            for version in versions:
                [update_id] = (await client.get_version_updates(version)).merged_ids if version else [OTHER_HASH]
                acknowledgement = Acknowledgement(0, update_id, trainer, version, max(0, version - 1))
                state.append_acknowledgement(signer.sign(acknowledgement))

    async def count_acknowledgements():
        report = await run_audit(store, state_directories=[directory])
        return report.acknowledgement_count, [finding.code for finding in report.findings]

    await append_acknowledgements(1, 2, 0, 11)
    assert await count_acknowledgements() == (4, ["update_lost"])
    await store.commit_versions(4)
    await append_acknowledgements(15)
    assert await count_acknowledgements() == (3, ["update_lost"])
    assert await count_acknowledgements() == (2, ["update_lost"])
    (directory / ACKNOWLEDGEMENTS_FILE_NAME).unlink()
    await append_acknowledgements(*range(1, 7))
    assert await count_acknowledgements() == (8, ["update_lost"])


async def test_archived_records_come_in_blocks_and_only_to_operators(store, monkeypatch):
    client = await store.connect(AGGREGATOR_ID)
    await wait_until_archived(store, *await client.get_manifests(7, 7))
    names, get_blob = [], client.get_blob
    monkeypatch.setattr(client, "get_blob", lambda kind, name: names.append(name) or get_blob(kind, name))
    assert ((await audit_store(client, AuditScope())).merged_count, len(names)) == (11, 4)
    get_block = client.get_record_block
    for replacement in (lambda version: get_block(0), lambda _: get_blob("chain", names[0])):
        monkeypatch.setattr(client, "get_record_block", replacement)
        report = await audit_store(client, AuditScope())
        assert (report.merged_count, report.findings) == (11, [])
    for member_id in (OBSERVER_ID, store.trainer_ids[0]):
        with pytest.raises(RefusalError) as refusal:
            await (await store.connect(member_id)).get_record_block(3)
        assert refusal.value.reason is Reason.ROLE_FORBIDDEN


@pytest.mark.parametrize("cluster", [{"parameters": SINGLE_UPDATE}], indirect=True)
def test_command_saves_its_position_beside_the_configuration(cluster, run_volary, tmp_path):
    cluster.call(cluster.commit_versions(11))
    assert "Audited before" not in run_volary("audit observer.toml", exit_code=3)
    assert (tmp_path / "observer.audited").exists()
    assert "Audited before    versions 0 to 7" in run_volary("audit observer.toml", exit_code=3)
    assert json.loads(run_volary("audit observer.toml --full --json", exit_code=3))["first_version"] == 0
