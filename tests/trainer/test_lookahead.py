"""The lookahead point in the SDK, against a store with the default rule."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer, download_model, poll_until
from volary.codec.sparse import apply_delta
from volary.operations.rollback import roll_back
from volary.protocol.blobs import BlobKind
from volary.store.config import RetentionConfig
from volary.trainer import accumulator

pytestmark = pytest.mark.integration


@pytest.fixture(params=[0, 10**6])
def cluster(tmp_path, monkeypatch, request):
    monkeypatch.setattr(accumulator, "MAX_BASE_COPY_SIZE", request.param)
    monkeypatch.setattr("volary.store.server.tasks.RETENTION_INTERVAL", 0.05)
    options = {"tensors": {"weight": np.ones(200_000, np.float32)}, "retention": RetentionConfig(snapshot_interval=4)}
    with run_cluster(tmp_path, parameters=replace(SINGLE_UPDATE, rule="default"), **options) as cluster:
        cluster.admin = cluster.call(cluster.connect(cluster.admin_id))
        cluster.call(cluster.commit_versions(4))
        poll_until(lambda: cluster.call(cluster.admin.get_snapshot(4)).version == 4)
        yield cluster


def check_lookahead_point(cluster, trainer, work=0.0):
    manifest = cluster.call(cluster.admin.poll_head()).manifest
    change = np.zeros(cluster.layout.size, np.float32)
    apply_delta(cluster.layout, change, cluster.call(cluster.admin.get_blob(BlobKind.DELTA, manifest.delta_hash)))
    assert np.abs(manifest.lookahead * change).max() > 1e-3
    expected = cluster.call(download_model(cluster)) + manifest.lookahead * change + work
    np.testing.assert_allclose(trainer.flat, expected, rtol=0, atol=1e-5)


def check_exact_version(cluster, trainer):
    assert np.array_equal(trainer.flat, cluster.call(download_model(cluster, trainer.version)))


def test_lookahead_after_snapshot_restart_skipped_versions_and_rollback(cluster):
    for _ in range(2):
        with RecordedTrainer(cluster, 1) as trainer:
            assert trainer.synchronize() == 4
            check_lookahead_point(cluster, trainer)
        assert not (trainer.config.state_directory / "residual").exists()
    with trainer:
        trainer.synchronize()
        trainer.flat += 0.01
        cluster.call(cluster.commit_versions(2))
        poll_until(lambda: trainer.synchronize() == 6)
        check_lookahead_point(cluster, trainer, work=0.01)
        cluster.call(roll_back(cluster.admin, 5))
        poll_until(lambda: trainer.synchronize() == 7)
        check_exact_version(cluster, trainer)


def test_submit_flush_and_discard_leave_an_exact_version_until_the_next_synchronize(cluster):
    with RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
        trainer.flat[:100] += 0.01
        for call in (trainer.submit, trainer.flush, lambda: trainer.synchronize(discard_work=True)):
            assert call()
            check_exact_version(cluster, trainer)
            poll_until(lambda: trainer.synchronize() == 5)
            check_lookahead_point(cluster, trainer)
