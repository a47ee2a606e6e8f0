"""A replica saves an update, and then tells the trainer that it refused it."""

import pytest

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer
from volary.client.store_client import StoreClient
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.messages import UpdateState

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("reason", [Reason.TOO_STALE, Reason.FUTURE_BASE, Reason.SEQUENCE_MISMATCH])
def test_saved_update_ends_only_with_its_certified_outcome(tmp_path, monkeypatch, reason):
    submit_update = StoreClient.submit_update

    async def save_and_refuse(*arguments):
        await submit_update(*arguments)
        raise RefusalError(reason, "a false refusal", 5)

    monkeypatch.setattr(StoreClient, "submit_update", save_and_refuse)
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster, RecordedTrainer(cluster) as trainer:
        trainer.synchronize()
        trainer.flat += 1
        update_id = trainer.submit()
        outcome = trainer.flush(60)
        assert (outcome.update_id, outcome.state) == (update_id, UpdateState.MERGED)
