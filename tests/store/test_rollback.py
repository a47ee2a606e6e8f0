"""Rollbacks at the store, for its readers, and in the SDK."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.cluster import AGGREGATOR_ID, Cluster, run_cluster, wait_until
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer, download_model, poll_until
from volary.client.download import LocalModel, fetch_genesis, follow_route, plan_route
from volary.client.store_client import StoreClient
from volary.codec.sparse import apply_delta
from volary.operations.audit import AuditScope, audit_store
from volary.operations.chain_checker import FindingCode
from volary.operations.rollback import commit_rollback, roll_back
from volary.protocol.blobs import BlobKind
from volary.protocol.errors import IntegrityError, Reason, RefusalError
from volary.protocol.messages import RollbackRequest
from volary.store.config import RetentionConfig
from volary.trainer import model_history

pytestmark = pytest.mark.integration

TENSORS = {"weight": np.random.default_rng(0).standard_normal(300_000, np.float32)}
MODEL_SIZE = TENSORS["weight"].nbytes


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    for name in ("RETENTION_INTERVAL", "INVENTORY_INTERVAL"):
        monkeypatch.setattr(f"volary.store.server.tasks.{name}", 0.05)


@pytest.fixture
def cluster(tmp_path):
    parameters = replace(SINGLE_UPDATE, downlink_bytes_per_second=20_000)
    with run_cluster(tmp_path, parameters=parameters, tensors=TENSORS) as cluster:
        cluster.admin = cluster.call(cluster.connect(cluster.admin_id))
        yield cluster


async def get_refusal_reason(call):
    with pytest.raises(RefusalError) as caught:
        await call
    return caught.value.reason


async def test_rollback_restores_the_model_and_rule_state_and_rejects_earlier_work(tmp_path):
    async with Cluster(tmp_path) as cluster:
        admin, trainer = await cluster.connect(cluster.admin_id), cluster.trainer_ids[3]
        await cluster.commit_versions(3)
        client = await cluster.connect(trainer)
        acknowledgement = await client.submit_update(*cluster.create_update(trainer, 1, 3))
        assert [await commit_rollback(admin, RollbackRequest(1, 3)) for _ in range(2)] == [4, 4]
        model = await download_model(cluster)
        assert np.array_equal(model, await download_model(cluster, 1))
        assert not np.array_equal(model, await download_model(cluster, 3))
        outcome = await client.get_outcome(acknowledgement.update_id)
        assert (outcome.version, outcome.reason) == (4, "rolled_back")
        assert await get_refusal_reason(client.submit_update(*cluster.create_update(trainer, 2, 3))) is Reason.TOO_STALE
        assert await get_refusal_reason(roll_back(admin, 5)) is Reason.NOT_RETAINED
        assert await get_refusal_reason(admin.request_rollback(RollbackRequest(1, 9))) is Reason.BAD_REQUEST
        manifests, records = zip(*cluster.replicas[0].chain.get_recent_versions(5), strict=True)
        assert records[4].rule_state == records[1].rule_state != records[3].rule_state
        with pytest.raises(IntegrityError, match="format version is 2"):
            apply_delta(cluster.layout, model, await admin.get_blob(BlobKind.DELTA, manifests[4].delta_hash))
        await cluster.commit_versions(1)
        report = await audit_store(await cluster.connect(AGGREGATOR_ID), AuditScope(recomputed_versions=None))
        assert (report.verdict, len(report.recomputed_versions)) == ("passed", 5)


@pytest.mark.parametrize("recomputed_versions", [None, ()])
async def test_audit_finds_a_rollback_to_other_parameters(tmp_path, monkeypatch, recomputed_versions):
    async with Cluster(tmp_path) as cluster:
        await cluster.commit_versions(2)
        archive = cluster.replicas[0].archive
        monkeypatch.setattr(archive, "build_model", lambda _, build_model=archive.build_model: build_model(2))
        await roll_back(await cluster.connect(cluster.admin_id), 1)
        report = await audit_store(await cluster.connect(AGGREGATOR_ID), AuditScope(recomputed_versions))
        assert (FindingCode.WRONG_VERSION, 3) in [(finding.code, finding.version) for finding in report.findings]


@pytest.mark.parametrize("seed", range(2))
async def test_readers_agree_through_random_rollbacks_and_retention(tmp_path, seed):
    rng, retention = random.Random(seed), RetentionConfig(delta_versions=6, snapshot_interval=4)
    async with Cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=TENSORS, retention=retention) as cluster:
        admin, replica = await cluster.connect(cluster.admin_id), cluster.replicas[0]
        reader, models = LocalModel(await fetch_genesis(admin)), [TENSORS["weight"]]
        for version in range(1, 26):
            if version == 7 or rng.random() < 0.25:
                restored_version = rng.choice(list(filter(replica.archive.get_plan().is_retained, range(version))))
                assert await roll_back(admin, restored_version) == version
                models.append(models[restored_version])
            else:
                delta_hash = (await cluster.commit_versions()).manifest.delta_hash
                models.append(models[-1].copy())
                apply_delta(cluster.layout, models[-1], await admin.get_blob(BlobKind.DELTA, delta_hash))
            if version == 7:
                await admin.pin_version(version)
            if rng.random() < 0.5:
                route = await plan_route(admin, reader, await admin.poll_head(), version)
                async for _ in follow_route(reader, route, lambda kind, name, _: admin.get_blob(kind, name)):
                    assert reader.position is None or np.array_equal(reader.values, models[reader.position.version])
                assert reader.position.version == version
        plan = replica.archive.get_plan()
        await wait_until(lambda: sorted(replica.snapshots.by_version) == plan.list_snapshot_versions())
        assert await replica.archive.list_missing_versions(plan) == []
        for version in filter(plan.is_retained, range(26)):
            assert np.array_equal(await download_model(cluster, version), models[version])


@pytest.mark.parametrize("is_running", [True, False])
def test_residual_does_not_bring_undone_work_back(cluster, is_running):
    def submit_one_change(trainer):
        poll_until(lambda: trainer.synchronize() == 2)
        assert np.array_equal(trainer.flat, TENSORS["weight"])
        trainer.flat[0] += 1
        assert trainer.submit() is not None
        trainer.flush()
        assert np.flatnonzero(trainer.flat - TENSORS["weight"]).tolist() == [0]

    with RecordedTrainer(cluster) as trainer:
        trainer.synchronize()
        trainer.flat += np.linspace(1, 2, trainer.flat.size, dtype=np.float32)
        trainer.submit()
        trainer.flush()
        trainer.flat += 1
        if is_running:
            cluster.call(roll_back(cluster.admin, 0))
            # A starving store also raises the signal, perhaps before the trainer has polled the rollback.
            poll_until(lambda: trainer._session.shared.head.head.version == 2)
            assert trainer.wait_for_signal(30)
            assert trainer.submit() is None
            submit_one_change(trainer)
    if not is_running:
        cluster.call(roll_back(cluster.admin, 0))
        with RecordedTrainer(cluster) as trainer:
            submit_one_change(trainer)


@pytest.mark.parametrize(
    ("restored_version", "is_damaged", "download_count"), [(8, False, 0), (1, False, 0), (4, False, 1), (8, True, 1)]
)
def test_history_restores_recent_and_pinned_versions(
    cluster, monkeypatch, restored_version, is_damaged, download_count
):
    monkeypatch.setattr(model_history, "VERSIONS_PER_SEGMENT", 3)
    with RecordedTrainer(cluster, 1, history_versions=2) as trainer:
        trainer.synchronize()
        for version in range(1, 11):
            cluster.call(cluster.commit_versions())
            cluster.call(cluster.admin.pin_version(1))
            poll_until(lambda version=version: trainer.synchronize() == version)
        if is_damaged:
            (trainer.config.state_directory / model_history.DIRECTORY_NAME / "7.delta").write_bytes(b"")
        blob_sizes, get_blob = [], StoreClient.get_blob

        async def record_download(client, kind, name, received=None):
            """The proxy would miss a download from the replica's own URL, which the trainer learns from the roster."""
            blob_sizes.append(len(data := await get_blob(client, kind, name, received)))
            return data

        monkeypatch.setattr(StoreClient, "get_blob", record_download)
        cluster.call(roll_back(cluster.admin, restored_version))
        poll_until(lambda: trainer.synchronize() == 11)
        assert round(sum(blob_sizes) / MODEL_SIZE) == download_count
        assert np.array_equal(trainer.flat, cluster.call(download_model(cluster, restored_version)))
