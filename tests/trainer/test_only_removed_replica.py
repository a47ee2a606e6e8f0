import pytest

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer
from tests.trainer.test_removed_replica import move_replica

pytestmark = pytest.mark.integration


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other replica tells the trainer of the removal")
def test_trainer_that_reaches_only_a_removed_replica_sends_it_no_update(tmp_path):
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster:
        old_urls = cluster.urls
        move_replica(cluster)
        with RecordedTrainer(cluster, replica_urls=old_urls) as trainer:
            trainer.synchronize()
            trainer.flat += 1
            trainer.submit()
            trainer.flush(120)
        assert cluster.replicas[0].ledger.view.head.version == 0
