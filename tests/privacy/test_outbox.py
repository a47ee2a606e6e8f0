"""What a trainer uploads of an update that was queued before its privacy policy."""

import msgspec
import pytest

from tests.fraud.test_commands import run_command
from tests.support.cluster import run_cluster
from tests.support.privacy import create_policy
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer, change_roster, download_model, poll_until
from volary.cli import consortium as consortium_commands
from volary.configuration import save_config
from volary.protocol.errors import InputError
from volary.protocol.roster import Parameters
from volary.trainer import events
from volary.trainer.sender import UpdateSender

pytestmark = pytest.mark.integration

POLICY = create_policy(0, 3600)


async def send_nothing(_):
    pass


@pytest.mark.parametrize("is_private", [False, True])
@pytest.mark.parametrize("policy_source", ["configuration", "roster"])
def test_unsent_update_is_uploaded_under_a_policy_only_if_it_is_private(
    tmp_path, monkeypatch, policy_source, is_private
):
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster:
        initial_values = cluster.call(download_model(cluster))
        with monkeypatch.context() as patch:
            patch.setattr(UpdateSender, "run", send_nothing)
            patch.setattr("volary.trainer.trainer._CLOSE_TIMEOUT_SECONDS", 0)
            with RecordedTrainer(cluster, privacy=POLICY if is_private else None) as trainer:
                trainer.synchronize()
                if is_private:
                    poll_until(trainer.claim_budget)
                trainer.flat += 1
                assert trainer.submit() is not None
        if policy_source == "roster":
            cluster.call(change_roster(cluster, lambda roster: msgspec.structs.replace(roster, privacy=POLICY)))
        with RecordedTrainer(cluster, privacy=POLICY if policy_source == "configuration" else None) as trainer:
            assert (trainer.flush() is not None) == is_private
        assert bool(trainer.select_events(events.AcknowledgementEvent)) == is_private
        assert (cluster.call(download_model(cluster)) != initial_values).any() == is_private


def test_update_that_was_acknowledged_before_the_policy_gets_its_outcome(tmp_path):
    with run_cluster(tmp_path, parameters=Parameters(buffer_size=2, max_byzantine_count=0, rule="mean")) as cluster:
        with RecordedTrainer(cluster) as trainer:
            trainer.synchronize()
            trainer.flat += 1
            update_id = trainer.submit()
            trainer.wait_for_events(events.AcknowledgementEvent)
        with RecordedTrainer(cluster, privacy=POLICY) as trainer, RecordedTrainer(cluster, 1) as other:
            other.synchronize()
            other.flat += 1
            other.submit()
            assert trainer.flush().update_id == update_id


def test_policy_is_refused_while_the_store_accepts_trainers_that_ignore_it(tmp_path, monkeypatch):
    with run_cluster(tmp_path) as cluster:
        save_config(admin_path := tmp_path / "admin.toml", cluster.get_client_config(cluster.admin_id))
        roster = msgspec.structs.replace(cluster.consortium.roster, requires_certificates=msgspec.UNSET)
        monkeypatch.setattr(consortium_commands, "_apply_edit", lambda _, __, edit: edit(roster, cluster.admin_id))
        with pytest.raises(InputError, match="require-certificates"):
            run_command("consortium", "require-privacy", admin_path)
