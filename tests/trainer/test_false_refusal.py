"""A replica saves an update, and then tells the trainer that it refused it."""

import pytest
from msgspec.structs import replace

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer
from volary.client.store_client import StoreClient
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.messages import UpdateState
from volary.trainer.events import RefusalEvent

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


@pytest.mark.parametrize("false_sequence", [0, 7])
def test_false_last_sequence_in_the_first_poll_drops_no_work(tmp_path, monkeypatch, false_sequence):
    poll_head = StoreClient.poll_head

    async def poll_false_head(*arguments):
        head = await poll_head(*arguments)
        return replace(head, response=replace(head.response, last_sequence=false_sequence))

    with run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster:
        for _ in range(2):
            with RecordedTrainer(cluster) as trainer:
                trainer.synchronize()
                trainer.flat += 1
                trainer.submit()
                assert trainer.flush(60).state is UpdateState.MERGED
                assert not trainer.select_events(RefusalEvent)
            monkeypatch.setattr(StoreClient, "poll_head", poll_false_head)
