"""A running trainer does not read its credentials again."""

import numpy as np
import pytest

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer, poll_until
from volary.trainer.evaluation import STATUS_FILE_NAME

pytestmark = pytest.mark.integration


def test_report_is_sent_after_the_key_file_was_replaced(tmp_path):
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster, RecordedTrainer(cluster, 1) as trainer:
        features = np.random.default_rng(0).standard_normal((20, 2), np.float32)
        trainer.set_holdout(features, np.arange(20) < 5, lambda rows: rows[:, 0])
        trainer.config.credentials.private_key.write_bytes(cluster.configs[0].credentials.private_key.read_bytes())
        trainer._reporter.copy_version(trainer.synchronize(), trainer.flat)
        poll_until(lambda: trainer.synchronize() == 0 and (trainer.config.state_directory / STATUS_FILE_NAME).exists())
