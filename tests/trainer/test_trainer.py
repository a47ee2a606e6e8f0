import shutil
import subprocess
import sys

import numpy as np
import pytest

import volary
from tests.support.cluster import run_cluster
from tests.support.proxy import Proxy
from tests.support.trainers import (
    SINGLE_UPDATE,
    RecordedTrainer,
    create_trainer_config,
    download_model,
    poll_until,
    revoke_member,
)
from volary.codec.sparse import decode_sparse
from volary.configuration import save_config
from volary.protocol.blobs import BlobKind
from volary.protocol.errors import Reason
from volary.protocol.messages import UpdateState
from volary.protocol.roster import Parameters
from volary.protocol.update import compute_update_id, decode_envelope
from volary.store.commit import pacing
from volary.trainer import accumulator, starvation
from volary.trainer.events import AcknowledgementEvent, OutcomeEvent, RefusalEvent, SubmitEvent
from volary.trainer.state import StateDirectory, Update

pytestmark = pytest.mark.integration

TWO_UPDATES = Parameters(buffer_size=2, max_byzantine_count=0, rule="mean")


@pytest.fixture
def cluster(tmp_path, request):
    with run_cluster(tmp_path, parameters=getattr(request, "param", SINGLE_UPDATE)) as cluster:
        yield cluster


def use_parameters(parameters):
    return pytest.mark.parametrize("cluster", [parameters], indirect=True, ids=[""])


def read_pending_values(trainer, cluster):
    """Return the update in the outbox as a flat vector."""
    _, payload = decode_envelope((trainer.config.state_directory / "outbox").read_bytes())
    indices, values = decode_sparse(cluster.layout, payload)
    flat = np.zeros(cluster.layout.size, np.float32)
    flat[indices] = values
    return flat


def submit_work(trainer, index=0, amount=0.5):
    trainer.synchronize()
    trainer.flat[index] += amount
    return trainer.submit()


def check_only_new_work_is_merged(trainer):
    before = trainer.flat.copy()
    submit_work(trainer)
    assert trainer.flush().state is UpdateState.MERGED
    assert (trainer.flat - before)[:2] == pytest.approx([0.5, 0], abs=0.02)


def test_update_is_merged_and_loaded(cluster, caplog):
    caplog.set_level("INFO", "volary.trainer")
    with RecordedTrainer(cluster) as trainer:
        assert trainer.synchronize() == 0
        assert np.array_equal(trainer.flat, cluster.layout.flatten(cluster.tensors))
        update_id = submit_work(trainer)
        outcome = trainer.flush()
        assert (outcome.update_id, outcome.state, outcome.version) == (update_id, UpdateState.MERGED, 1)
        assert (trainer.version, outcome.weight, outcome.scale) == (1, 1, 1)
        assert trainer.flat[0] > 0
        assert np.array_equal(trainer.flat, cluster.call(download_model(cluster)))
    update_events = [type(event) for event in trainer.events if hasattr(event, "update_id")]
    assert update_events == [SubmitEvent, AcknowledgementEvent, OutcomeEvent]
    assert [record.update_id for record in caplog.records if record.name.startswith("volary.trainer")] == [
        update_id
    ] * 3
    assert len((trainer.config.state_directory / "acknowledgements.jsonl").read_text().splitlines()) == 1


@use_parameters(TWO_UPDATES)
def test_deferred_work_is_sent_once_without_overshoot(cluster):
    with RecordedTrainer(cluster) as trainer, RecordedTrainer(cluster, 1) as other:
        submit_work(trainer)
        for _ in range(20):
            trainer.synchronize()
            trainer.flat[1] += 0.5 * (1 - trainer.flat[1])
            assert trainer.submit() is None
            assert not trainer.should_submit()
        submit_work(other)
        assert trainer.wait_for_signal(30)
        assert trainer.submit() is not None
        sent = read_pending_values(trainer, cluster)
        assert sent[1] == pytest.approx(1, rel=0.02)
        assert np.abs(np.delete(sent, 1)).max() < 0.02
        assert trainer.version == 1


@pytest.mark.parametrize("max_base_copy_size", [0, 10**6])
def test_work_is_rebased_and_declares_its_oldest_base(tmp_path, monkeypatch, max_base_copy_size):
    monkeypatch.setattr(accumulator, "MAX_BASE_COPY_SIZE", max_base_copy_size)
    tensors = {"weight": np.ones(500_000, np.float32)}
    with (
        run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=tensors) as cluster,
        RecordedTrainer(cluster, 1) as trainer,
    ):
        trainer.synchronize()
        cluster.call(cluster.commit_versions())
        poll_until(lambda: trainer.synchronize() == 1)
        assert np.array_equal(trainer.flat, cluster.call(download_model(cluster)))
        trainer.flat += 0.5
        cluster.call(cluster.commit_versions(2))
        poll_until(lambda: trainer.synchronize() == 3)
        np.testing.assert_allclose(trainer.flat - cluster.call(download_model(cluster)), 0.5, atol=1e-5)
        trainer.submit()
        envelope = cluster.call(cluster.replicas[0].blobs.read_blob(BlobKind.UPDATE, trainer.flush().update_id))
        header, _ = decode_envelope(envelope)
        assert (header.base_version, header.rebased_version) == (1, 3)


@use_parameters(TWO_UPDATES)
def test_starvation_requests_partial_work(cluster, monkeypatch):
    monkeypatch.setattr(pacing, "STARVATION_START_SECONDS", 0.0)
    monkeypatch.setattr(starvation, "MAX_DELAY_SECONDS", 0.2)
    with RecordedTrainer(cluster) as first, RecordedTrainer(cluster, 1) as second:
        for version in (1, 2):
            for trainer in (first, second):
                trainer.synchronize()
                trainer.flat[0] += 0.5
                assert trainer.wait_for_signal(30)
                trainer.submit()
            assert first.flush().version == second.flush().version == version


def test_starvation_delay_grows_with_the_spare_trainers():
    assert starvation.compute_max_delay(trainer_count=480, pending_count=100, buffer_size=480, upload_seconds=0) == 0
    assert 0 < starvation.compute_max_delay(500, 100, 480, 0) < starvation.compute_max_delay(1200, 100, 480, 0)
    assert starvation.compute_max_delay(1200, 480, 480, 0) == starvation.MAX_DELAY_SECONDS


@use_parameters(Parameters(buffer_size=1, max_byzantine_count=0, max_staleness=4, rule="mean"))
def test_signal_precedes_staleness_limit_and_stale_work_is_discarded(cluster, monkeypatch):
    monkeypatch.setattr(pacing, "STARVATION_START_SECONDS", 600.0)
    with RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
        trainer.flat[1] += 0.5
        assert not trainer.should_submit()
        cluster.call(cluster.commit_versions(2))
        assert trainer.wait_for_signal(30)
        cluster.call(cluster.commit_versions(3))
        poll_until(lambda: trainer.synchronize() == 5)
        assert trainer.submit() is None
        check_only_new_work_is_merged(trainer)


@use_parameters(Parameters(buffer_size=1, max_byzantine_count=0, max_staleness=4, rule="mean"))
@pytest.mark.parametrize("version_count", [1, 5])
def test_work_in_the_residual_keeps_its_base_across_a_flush_and_a_restart(cluster, version_count):
    with RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
        trainer.flat[1] += 0.5
        cluster.call(cluster.commit_versions())
        poll_until(lambda: trainer.flush() is None and trainer.version == 1)
    if version_count > 1:
        cluster.call(cluster.commit_versions(version_count - 1))
    with trainer:
        assert trainer.synchronize() == version_count
        if version_count > 4:
            check_only_new_work_is_merged(trainer)
        else:
            trainer.submit()
            assert trainer.flush().state is UpdateState.MERGED
            assert (trainer.select_events(SubmitEvent)[0].base_version, trainer.flat[1] > 0.3) == (0, True)


@use_parameters(Parameters(buffer_size=1, max_byzantine_count=0, max_staleness=1, rule="mean"))
def test_work_that_was_refused_as_stale_is_not_sent_again(cluster):
    proxy = cluster.call(cluster.enter_async_context(Proxy(cluster.urls[0])))
    with RecordedTrainer(cluster, 1, replica_urls=(proxy.url,)) as trainer:
        trainer.synchronize()
        trainer.flat[1] += 0.5
        proxy.is_paused = True
        cluster.call(cluster.commit_versions(3))
        refused_id = trainer.submit()
        proxy.is_paused = False
        assert trainer.wait_for_events(RefusalEvent) == [RefusalEvent(refused_id, Reason.TOO_STALE)]
        poll_until(lambda: trainer.flush() is None and trainer.version == 3)
        check_only_new_work_is_merged(trainer)


@use_parameters(TWO_UPDATES)
def test_restart_sends_outbox_again_and_keeps_unsent_work(cluster):
    with RecordedTrainer(cluster) as trainer:
        update_id = submit_work(trainer)
        trainer.flat[1] += 0.25
    with RecordedTrainer(cluster) as trainer, RecordedTrainer(cluster, 1) as other:
        assert trainer.has_pending_update
        assert not (trainer.config.state_directory / "residual").exists()
        submit_work(other)
        assert trainer.flush().update_id == update_id
        trainer.submit()
        sent = read_pending_values(trainer, cluster)
        assert sent[:2] == pytest.approx([0, 0.25], abs=0.02)


def test_killed_trainer_delivers_its_outbox_exactly_once(cluster, tmp_path):
    save_config(tmp_path / "trainer.toml", create_trainer_config(cluster))
    script = """
import os, signal, sys, numpy as np, volary
parameters = {"bias": np.zeros(8, "f"), "weight": np.zeros((40, 8), "f")}
def crash(event):
    if type(event).__name__ == sys.argv[2]:
        print(event.update_id, flush=True)
        os.kill(os.getpid(), signal.SIGKILL)
with volary.Trainer(sys.argv[1], parameters, crash) as trainer:
    assert "torch" not in sys.modules and "pyarrow" not in sys.modules
    trainer.synchronize()
    parameters["bias"] += 1
    trainer.submit()
    trainer.flush()
"""
    for version, event_name in enumerate(["SubmitEvent", "AcknowledgementEvent", "OutcomeEvent"], 1):
        command = [sys.executable, "-c", script, tmp_path / "trainer.toml", event_name]
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == -9, result.stderr
        with RecordedTrainer(cluster) as trainer:
            outcome = trainer.flush()
            assert (outcome.update_id, outcome.version, trainer.version) == (result.stdout.strip(), version, version)


@use_parameters(TWO_UPDATES)
def test_wiped_state_waits_for_the_pending_update(cluster):
    with RecordedTrainer(cluster) as trainer:
        submit_work(trainer)
    shutil.rmtree(trainer.config.state_directory)
    with RecordedTrainer(cluster) as trainer, RecordedTrainer(cluster, 1) as other:
        submit_work(trainer, 1)
        poll_until(lambda: Reason.UPDATE_PENDING in [event.reason for event in trainer.select_events(RefusalEvent)])
        update_id = trainer.select_events(SubmitEvent)[-1].update_id
        submit_work(other)
        [acknowledgement] = trainer.wait_for_events(AcknowledgementEvent)
        assert (acknowledgement.update_id, acknowledgement.sequence) == (update_id, 2)


def test_update_whose_sequence_number_was_used_is_dropped(cluster):
    with RecordedTrainer(cluster) as trainer:
        trainer.synchronize()
        cluster.call(cluster.commit_versions(2))
        submit_work(trainer, 1)
        poll_until(lambda: trainer.flush() is None and trainer.version == 2)
        assert trainer.discard_count == 1
        check_only_new_work_is_merged(trainer)
    assert [event.reason for event in trainer.select_events(RefusalEvent)] == [Reason.SEQUENCE_MISMATCH]
    assert [event.sequence for event in trainer.select_events(SubmitEvent)] == [1, 3]


def test_old_state_does_not_merge_an_update_twice(cluster, tmp_path):
    with RecordedTrainer(cluster) as trainer:
        trainer.synchronize()
    directory = StateDirectory(trainer.config.state_directory, trainer.member_id)
    header, payload = cluster.create_update(trainer.member_id)
    update = Update(compute_update_id(header), header, payload)
    directory.save_outbox(update)
    directory.close()
    cluster.call(cluster.commit_versions(3))
    with RecordedTrainer(cluster) as trainer:
        assert (trainer.flush().update_id, trainer.flush().version, trainer.version) == (update.update_id, 1, 3)
        submit_work(trainer)
        assert trainer.flush().version == 4


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_non_finite_parameters_are_named_and_not_sent(cluster, value):
    with RecordedTrainer(cluster) as trainer:
        with pytest.raises(volary.InputError, match="'weight' has 1 NaN"):
            submit_work(trainer, 9, value)
        assert not trainer.has_pending_update
        trainer.synchronize(discard_work=True)
        assert np.array_equal(trainer.flat, cluster.layout.flatten(cluster.tensors))
        submit_work(trainer)
        assert trainer.flush().state is UpdateState.MERGED


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"weight": np.zeros((8, 40))}, "'weight' has shape"),
        ({"extra": np.zeros(1)}, "'extra' is not in the layout"),
        ({"bias": np.zeros(8, int)}, "'bias' is a ndarray of int"),
        ({"bias": [0.0] * 8}, "'bias' is a list"),
    ],
)
def test_wrong_layout_names_the_tensor(cluster, change, message):
    trainer = volary.Trainer(create_trainer_config(cluster), cluster.tensors | change)
    with pytest.raises(volary.InputError, match=message), trainer:
        pytest.fail("the trainer started")


def test_state_directory_is_exclusive(cluster):
    with RecordedTrainer(cluster) as trainer:
        with pytest.raises(volary.InputError, match="in use"), RecordedTrainer(cluster):
            pytest.fail("the trainer started")
        with pytest.raises(volary.InputError, match="synchronize"):
            trainer.submit()
    other = RecordedTrainer(cluster, 1, state_directory=trainer.config.state_directory)
    with pytest.raises(volary.InputError, match="belongs to bank0/trainer"), other:
        pytest.fail("the trainer started")


def test_outage_blocks_no_submit_and_loses_nothing(cluster):
    with RecordedTrainer(cluster, timeout_seconds=0.5) as trainer:
        trainer.synchronize()
        cluster.call(cluster.stop_replica(0))
        update_id = submit_work(trainer)
        with pytest.raises(volary.UnavailableError, match=cluster.urls[0]):
            trainer.flush()
        with pytest.raises(volary.UnavailableError), RecordedTrainer(cluster, 1, timeout_seconds=0.5):
            pytest.fail("the trainer started")
        cluster.call(cluster.start_replicas(0))
        assert trainer.wait_for_events(OutcomeEvent)[0].update_id == update_id


def test_revocation_is_reported(cluster):
    with RecordedTrainer(cluster) as trainer:
        trainer.synchronize()
        cluster.call(revoke_member(cluster, trainer.member_id))
        with pytest.raises(volary.RefusalError, match="revoked") as error:
            poll_until(lambda: trainer.should_submit() is None)
        assert error.value.reason is Reason.NOT_A_MEMBER


def test_custom_encoder_survives_refusal(cluster):
    with RecordedTrainer(cluster, encoder=lambda draft: (b"invalid", draft.base_version)) as trainer:
        submit_work(trainer)
        assert trainer.flush() is None
        assert trainer.select_events(RefusalEvent)[0].reason is Reason.PAYLOAD_MALFORMED
