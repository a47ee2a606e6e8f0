"""The budget, the roster's requirement, Opacus and `volary train`, against a real store."""

import contextlib
import datetime
import json
import shutil
import signal
import time
import types

import msgspec
import numpy as np
import opacus
import pytest
import torch

from tests.fraud.test_commands import SPECIFICATION, create_config, run_command, start_trainer
from tests.support.cluster import run_cluster
from tests.support.privacy import create_policy
from tests.support.trainers import (
    SINGLE_UPDATE,
    RecordedTrainer,
    change_roster,
    create_trainer_config,
    poll_until,
    read_merged_values,
)
from volary.configuration import save_config
from volary.fraud.model.network import FraudModel, encode_specification
from volary.fraud.training.private import training
from volary.integrations.opacus import PrivateOptimizer
from volary.privacy.accounting import compute_noise_multiplier
from volary.protocol.errors import InputError, VolaryError
from volary.protocol.monitoring import TrainerReport
from volary.protocol.privacy import SECONDS_PER_DAY, PrivacyPolicy
from volary.protocol.roster import Parameters
from volary.trainer import events
from volary.trainer import privacy as privacy_module
from volary.trainer import trainer as trainer_module
from volary.trainer.base import BaseTrainer
from volary.trainer.privacy import LEDGER_FILE_NAME, STANDBY_SECONDS, PrivacyRequiredError, get_ledger_paths
from volary.trainer.pytorch import TorchTrainer, mark_private
from volary.trainer.replica_clocks import ClockReadingClient

pytestmark = pytest.mark.integration

POLICY = create_policy(0, 3600)


@pytest.fixture
def cluster(tmp_path):
    with run_cluster(tmp_path, trainer_ids=["bank0/trainer"], parameters=SINGLE_UPDATE) as cluster:
        yield cluster


@pytest.fixture
def clock(monkeypatch):
    """The trainers' wall clock. It begins after the time of every version that a test commits."""
    clock = types.SimpleNamespace(now=time.time() + 1e4)
    monkeypatch.setattr(trainer_module, "time", types.SimpleNamespace(time=lambda: clock.now))
    return clock


def require_privacy(cluster, policy):
    cluster.call(change_roster(cluster, lambda roster: msgspec.structs.replace(roster, privacy=policy)))


def delete_ledgers(config):
    shutil.rmtree(config.state_directory)
    get_ledger_paths(config)[1].unlink(missing_ok=True)


def submit_step(trainer, clock, seconds=10):
    trainer.synchronize()
    clock.now += seconds
    if (claim := trainer.claim_budget()) is not None:
        trainer.flat += 1
    assert trainer.submit() is not None
    trainer.flush()
    return claim


def test_roster_stops_updates_without_a_claim_and_discards_their_work(cluster, clock):
    with RecordedTrainer(cluster) as trainer:
        trainer.synchronize()
        trainer.flat += 100
        require_privacy(cluster, POLICY)
        poll_until(lambda: trainer.privacy_policy)
        with pytest.raises(PrivacyRequiredError):
            trainer.submit()
    with RecordedTrainer(cluster) as trainer:
        submit_step(trainer, clock)
        (event,) = trainer.select_events(events.SubmitEvent)
    assert read_merged_values(cluster, event.update_id)[1].max() == pytest.approx(1, rel=0.1)


@pytest.mark.parametrize("fields", [{"lifetime_hours": 720}, {"partition_days": 1}])
def test_policy_with_mostly_noise_in_its_updates_is_refused(fields):
    with pytest.raises(msgspec.ValidationError, match=next(iter(fields))):
        msgspec.convert(msgspec.structs.asdict(POLICY) | fields, PrivacyPolicy)


def test_ended_first_lifetime_is_refused_and_status_names_a_later_one(cluster, tmp_path):
    save_config(admin_path := tmp_path / "admin.toml", cluster.get_client_config(cluster.admin_id))
    command = "consortium", "require-privacy", admin_path, "--start-time"
    with pytest.raises(InputError, match="first lifetime has ended"):
        run_command(*command, "2020-03-01T09:00:00Z")
    run_command(*command, "2200-03-01T09:00:00Z")
    expected = "privacy policy pauses training until 2200-03-01T09:00:00+00:00"
    poll_until(lambda: expected in json.loads(run_command("status", admin_path, "--json"))["explanation"])


def test_policy_can_be_closed_after_its_first_lifetime(cluster, tmp_path):
    require_privacy(cluster, POLICY)
    save_config(admin_path := tmp_path / "admin.toml", cluster.get_client_config(cluster.admin_id))
    run_command("consortium", "require-privacy", admin_path, "--close")
    poll_until(lambda: "policy is closed" in json.loads(run_command("status", admin_path, "--json"))["explanation"])


def test_trainer_that_waits_for_its_first_lifetime_reports_no_failing_work(cluster):
    with RecordedTrainer(cluster, privacy=POLICY) as trainer:
        trainer.claim_budget()
        trainer.set_data_problem("no_records")
        report = msgspec.json.decode(trainer._session.shared.health.encode_report(), type=TrainerReport)
    assert report.data_problem == "no_records" and report.recent_discard_count == 0


def test_roster_can_only_tighten_the_policy(cluster):
    require_privacy(cluster, POLICY)
    for policy in (msgspec.UNSET, create_policy(1, 3600), create_policy(0, 7200), create_policy(0, 3600, epsilon=4)):
        with pytest.raises(VolaryError, match="privacy policy"):
            require_privacy(cluster, policy)
    require_privacy(cluster, create_policy(0, 3600, epsilon=2))
    with pytest.raises(InputError, match="roster requires"), RecordedTrainer(cluster, privacy=POLICY):
        pass


@pytest.mark.parametrize("fault", ["restart", "restore", "delete", "damage"])
def test_claims_never_overlap_after_a_fault_of_the_directory(cluster, clock, tmp_path, fault):
    with RecordedTrainer(cluster, privacy=POLICY) as trainer:
        submit_step(trainer, clock)
    shutil.copytree(directory := trainer.config.state_directory, tmp_path / "backup")
    with RecordedTrainer(cluster, privacy=POLICY) as trainer:
        submit_step(trainer, clock, 1)
        earlier_claim = submit_step(trainer, clock)
    if fault in ("restore", "delete"):
        shutil.rmtree(directory)
    get_ledger_paths(trainer.config)[1].unlink()
    if fault == "restore":
        shutil.copytree(tmp_path / "backup", directory)
    if fault == "damage":
        (directory / LEDGER_FILE_NAME).write_bytes(b"\xff")
    with RecordedTrainer(cluster, privacy=POLICY) as trainer:
        submit_step(trainer, clock, 1)
        claim = submit_step(trainer, clock)
    assert claim.start_time >= earlier_claim.start_time + earlier_claim.seconds


def test_restored_directory_with_an_old_clock_claims_no_time_before_the_head(cluster, clock):
    with RecordedTrainer(cluster, privacy=POLICY) as trainer:
        submit_step(trainer, clock)
    delete_ledgers(trainer.config)
    clock.now = time.time() - 5000
    with RecordedTrainer(cluster, privacy=POLICY) as trainer:
        trainer.claim_budget()
        clock.now += 100
        assert trainer.claim_budget() is None


@pytest.mark.parametrize("is_directory_lost", [False, True])
def test_seal_from_a_fast_clock_costs_no_budget(cluster, clock, is_directory_lost):
    """The replica's clock has been corrected since the seal, and the trainer's is a little behind it."""
    with RecordedTrainer(cluster) as trainer:
        trainer.synchronize()
        trainer.flat += 1
        trainer.submit()
        trainer.flush()
    if is_directory_lost:
        delete_ledgers(trainer.config)
    clock.now = time.time() - 1
    with RecordedTrainer(cluster, privacy=POLICY) as trainer:
        head = (shared := trainer._session.shared).head
        seal = msgspec.structs.replace(head.manifest.seal, time=clock.now + 7200)
        shared.head = msgspec.structs.replace(head, manifest=msgspec.structs.replace(head.manifest, seal=seal))
        trainer.claim_budget()
        clock.now = time.time() + 10
        assert trainer.claim_budget() is not None


def test_minority_of_fast_clocks_does_not_move_the_time_of_the_store(tmp_path, monkeypatch):
    with run_cluster(tmp_path, replica_count=3) as cluster, RecordedTrainer(cluster) as trainer:
        fetch_time, fast_urls = ClockReadingClient._fetch_time, set()

        async def fetch_fast_time(client, replica):
            return await fetch_time(client, replica) + 7200 * (replica.url in fast_urls)

        monkeypatch.setattr(ClockReadingClient, "_fetch_time", fetch_fast_time)
        for url, expected_offset in zip(cluster.urls, (0, 7200), strict=False):
            fast_urls.add(url)
            assert trainer._session.fetch_majority_time() - time.time() == pytest.approx(expected_offset, abs=600)


@pytest.mark.parametrize(
    "read_only_count",
    [0, 1, pytest.param(2, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no shared directory"))],
)
def test_trainer_with_another_state_directory_keeps_the_policy_and_the_dates_of_its_key(
    cluster, clock, monkeypatch, read_only_count
):
    def write_state_file(path, data):
        if path in get_ledger_paths(trainer.config)[1 : 1 + read_only_count]:
            raise OSError("read-only file system")
        path.write_bytes(data)

    monkeypatch.setattr(privacy_module, "write_file_atomically", write_state_file)
    with RecordedTrainer(cluster, privacy=(policy := create_policy(clock.now - 1))) as trainer:
        trainer.pin_time_settings({"column": ""})
        submit_step(trainer, clock)
    successor_directory = trainer.config.state_directory.with_name("successor")
    with RecordedTrainer(cluster, state_directory=successor_directory) as trainer:
        assert trainer.privacy_policy == policy
        with pytest.raises(InputError, match="budget again"):
            trainer.pin_time_settings({"column": "time"})
    fields = {"privacy": create_policy(5, 3600), "state_directory": successor_directory}
    with pytest.raises(InputError, match="again"), RecordedTrainer(cluster, **fields):
        pass


def create_remote_copy(cluster, tmp_path):
    """As on another machine, it has its own key file."""
    credentials = cluster.consortium.credentials[cluster.trainer_ids[0]]
    key_path = shutil.copy(credentials.private_key, tmp_path / "copy.key")
    copied = msgspec.structs.replace(credentials, private_key=key_path)
    return RecordedTrainer(cluster, privacy=POLICY, state_directory=tmp_path / "copy", credentials=copied)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a copy learns of the other only from its update")
def test_copy_on_another_machine_does_not_claim_the_same_time(cluster, clock, tmp_path):
    with RecordedTrainer(cluster, privacy=POLICY) as original, create_remote_copy(cluster, tmp_path) as copy:
        clock.now += 10
        assert None in (original.claim_budget(), copy.claim_budget())


@pytest.mark.parametrize("is_policy_late", [False, True])
def test_second_trainer_with_the_same_key_file_is_refused(cluster, clock, tmp_path, is_policy_late):
    fields = {} if is_policy_late else {"privacy": POLICY}
    copy = RecordedTrainer(cluster, state_directory=tmp_path / "copy", **fields)
    with contextlib.ExitStack() as stack:
        with RecordedTrainer(cluster, **fields) as original:
            if is_policy_late:
                stack.enter_context(copy)
                require_privacy(cluster, POLICY)
                poll_until(lambda: original.privacy_policy and copy.privacy_policy)
                original.claim_budget()
            clock.now += 10
            assert original.claim_budget().seconds == pytest.approx(10)
            with pytest.raises(InputError, match="another private trainer"):
                copy.claim_budget() if is_policy_late else stack.enter_context(copy)
        if not is_policy_late:
            stack.enter_context(copy)
        assert copy.claim_budget() is None


def test_copy_that_loses_a_race_stands_by(cluster, clock, tmp_path):
    with RecordedTrainer(cluster, privacy=POLICY) as original, create_remote_copy(cluster, tmp_path) as copy:
        clock.now += 10
        assert copy.claim_budget() is not None
        copy.flat += 1
        submit_step(original, clock)
        BaseTrainer.submit(copy)  # It checked for another process just before that update arrived.
        copy.flush()
        assert copy.select_events(events.RefusalEvent)
        for _ in range(3):
            assert copy.claim_budget() is None
            submit_step(original, clock, STANDBY_SECONDS / 2)
        poll_until(lambda: copy.synchronize() == 4)
        assert copy.claim_budget() is None
        clock.now += STANDBY_SECONDS + 10
        assert copy.claim_budget().seconds == pytest.approx(10)


def test_corrected_clock_is_logged_as_the_cause_of_the_pause(cluster, clock, caplog):
    with RecordedTrainer(cluster, privacy=POLICY) as trainer:
        submit_step(trainer, clock, 1e6)
        clock.now -= 1e6
        assert [trainer.claim_budget(), trainer.claim_budget()] == [None, None]
    assert caplog.text.count("the clock is 1000000 s before") == 1


def test_ledger_keeps_its_time_settings(cluster, clock):
    for settings in ({"column": "booked"}, {"column": "booked", "order": "dmy"}, {"column": "booked"}):
        with RecordedTrainer(cluster, privacy=POLICY) as trainer:
            trainer.pin_time_settings(settings)
            submit_step(trainer, clock)
    with RecordedTrainer(cluster) as trainer:
        for settings in ({"column": ""}, {"order": "mdy"}):
            with pytest.raises(InputError, match="budget again"):
                trainer.pin_time_settings(settings)


def test_closed_policy_ends_the_claims_and_cannot_be_opened(cluster, clock):
    require_privacy(cluster, POLICY)
    with RecordedTrainer(cluster, privacy=create_policy(0, 7200)) as trainer:
        submit_step(trainer, clock)
        require_privacy(cluster, msgspec.structs.replace(POLICY, is_closed=True))
        with pytest.raises(InputError, match="closed"):
            poll_until(lambda: trainer.privacy_policy is None)
        with pytest.raises(InputError, match="closed"):
            trainer.claim_budget()
    with pytest.raises(VolaryError, match="privacy policy"):
        require_privacy(cluster, POLICY)


def test_copy_discards_steps_whose_time_the_original_has_spent(cluster, clock, tmp_path):
    with RecordedTrainer(cluster, privacy=POLICY) as original, create_remote_copy(cluster, tmp_path) as copy:
        clock.now += 10
        assert copy.claim_budget() is not None
        copy.flat += 1
        submit_step(original, clock)
        poll_until(lambda: copy.synchronize() == 1)
        assert copy.submit() is None
        assert copy.claim_budget() is None
        assert not copy.select_events(events.SubmitEvent)


def test_no_claim_is_returned_unless_it_is_saved(cluster, clock, monkeypatch):
    def fail_write(*_):
        raise OSError("no space")

    with RecordedTrainer(cluster, privacy=POLICY) as trainer:
        clock.now += 10
        monkeypatch.setattr(privacy_module, "write_file_atomically", fail_write)
        with pytest.raises(VolaryError, match="cannot save the privacy budget"):
            trainer.claim_budget()


def test_policy_can_be_replaced_after_claims_outside_its_lifetimes(cluster, clock):
    for policy in (create_policy(clock.now - 4000), create_policy(clock.now + 4000)):
        with RecordedTrainer(cluster, privacy=policy) as trainer:
            assert submit_step(trainer, clock).policy == policy


def test_ledger_keeps_its_policy(cluster, clock):
    with RecordedTrainer(cluster, privacy=(policy := create_policy(clock.now - 1))) as trainer:
        submit_step(trainer, clock)
    with RecordedTrainer(cluster) as trainer:
        assert trainer.privacy_policy == policy
    with pytest.raises(InputError, match="again"), RecordedTrainer(cluster, privacy=create_policy(5, 3600)):
        pass


@pytest.mark.parametrize("policy", [None, POLICY])
def test_holdout_is_scored_only_without_a_policy(cluster, clock, policy):
    calls = []
    with RecordedTrainer(cluster, privacy=policy) as trainer:
        trainer.set_holdout(np.arange(100.0)[:, None], np.arange(100) % 2, lambda rows: calls.append(1) or rows[:, 0])
        calls.clear()
        while trainer.synchronize() < (40 if policy else 1000) and not calls:
            if policy:
                submit_step(trainer, clock)
            else:
                trainer.flat += 1
                trainer.submit()
                trainer.flush()
    assert bool(calls) == (policy is None)


@pytest.fixture
def linear_cluster(tmp_path):
    tensors = {"weight": np.zeros((1, 2000), np.float32)}
    with run_cluster(tmp_path, trainer_ids=["bank0/trainer"], parameters=SINGLE_UPDATE, tensors=tensors) as cluster:
        yield cluster


@pytest.mark.filterwarnings("ignore:Full backward hook")
def test_opacus_clips_a_canary_and_adds_the_noise_of_its_share(linear_cluster, seeded_noise):
    """Record 0 is the canary, and record 1 has a gradient that is not finite. No other record has a gradient."""
    policy, model = create_policy(time.time() - 1, 1000, epsilon=100), torch.nn.Linear(2000, 1, bias=False)
    features, labels, gradients, row_counts = torch.zeros(1000, 2000), np.arange(1000) < 200, [], []
    features[0, 0], features[1, 1] = 1e6, torch.inf
    config = create_trainer_config(linear_cluster, privacy=policy, min_submit_interval_seconds=0)
    with TorchTrainer(config, model) as trainer:
        sgd = torch.optim.SGD(model.parameters(), 1e-3)
        optimizer = PrivateOptimizer(trainer, model, sgd, max_grad_norm=2.0, step_seconds=0.01)
        private_model, start_time = opacus.GradSampleModule(model, loss_reduction="sum"), time.time()
        for rows in optimizer.iterate_batches(labels, fraud_rate=0.5, legitimate_rate=0.1):
            optimizer.zero_grad()
            private_model(features[rows]).sum().backward()
            optimizer.step()
            gradients.append(model.weight.grad.numpy().ravel().copy())
            row_counts.append(np.bincount(labels[rows.numpy()]))
            if len(gradients) >= 50 and trainer.version >= 2:
                break
        assert time.time() - start_time >= 0.4
        optimizer.zero_grad()
        private_model(features).sum().backward()
        with pytest.raises(InputError, match="new batch"):
            optimizer.step()
    deviation = 2.0 * compute_noise_multiplier(policy, 1e-5, 0.5)
    assert np.std(gradients[:50]) == pytest.approx(deviation, rel=0.02)
    assert np.mean(row_counts[:50], axis=0) == pytest.approx([80, 100], rel=0.1)


@pytest.mark.filterwarnings("ignore:Full backward hook")
@pytest.mark.parametrize(("age_days", "expected_step"), [(0, 0.01), (90, 0.001)])
def test_opacus_takes_shorter_steps_on_a_later_partition(linear_cluster, age_days, expected_step):
    policy = create_policy(time.time() - age_days * SECONDS_PER_DAY - 1, label_delay_days=0)
    model, times = torch.nn.Linear(2000, 1, bias=False), [time.time() - 2 * SECONDS_PER_DAY]
    with TorchTrainer(create_trainer_config(linear_cluster, privacy=policy), model) as trainer:
        adam = torch.optim.Adam(model.parameters(), 0.01)
        optimizer = PrivateOptimizer(trainer, model, adam, max_grad_norm=1, step_seconds=0.01)
        rows = next(optimizer.iterate_batches([1], fraud_rate=1, legitimate_rate=1, times=times))
        opacus.GradSampleModule(model, loss_reduction="sum")(torch.ones(1, 2000)[rows]).sum().backward()
        optimizer.step()
        assert model.weight.abs().median().item() == pytest.approx(expected_step, rel=1e-3)
    assert adam.param_groups[0]["lr"] == 0.01


def test_opacus_reports_a_pause_until_the_lifetime_begins(linear_cluster, clock, monkeypatch, caplog):
    def begin_lifetime(problem):
        problems.append(problem)
        clock.now += 1

    model, problems = torch.nn.Linear(2000, 1, bias=False), []
    config = create_trainer_config(linear_cluster, privacy=create_policy(clock.now + 0.5))
    with TorchTrainer(config, model) as trainer:
        monkeypatch.setattr(trainer, "set_data_problem", begin_lifetime)
        clock.now += 0.1
        sgd = torch.optim.SGD(model.parameters())
        optimizer = PrivateOptimizer(trainer, model, sgd, max_grad_norm=1, step_seconds=0.09)
        assert next(optimizer.iterate_batches([1], fraud_rate=1, legitimate_rate=1)).tolist() == [0]
    assert problems == ["no_records", None] and caplog.text.count("pauses training until") == 1


def test_opacus_refuses_a_skipped_batch_and_ends_with_the_lifetime(linear_cluster):
    model = torch.nn.Linear(2000, 1, bias=False)
    policy = create_policy(time.time() - 90 * SECONDS_PER_DAY, label_delay_days=0, partition_days=90)
    config = create_trainer_config(linear_cluster, privacy=policy)
    with TorchTrainer(config, model) as trainer:
        sgd, rates = torch.optim.SGD(model.parameters()), {"fraud_rate": 1, "legitimate_rate": 1}
        optimizer = PrivateOptimizer(trainer, model, sgd, max_grad_norm=1, step_seconds=0.01)
        assert list(optimizer.iterate_batches([0, 1], times=[np.nan, np.nan], **rates)) == []
        times = np.datetime64(int(time.time()), "s") - np.array([2, 0, 92], "timedelta64[D]")
        batches = optimizer.iterate_batches([0, 1, 1], times=times, **rates)
        assert next(batches).tolist() == [0]
        with pytest.raises(InputError, match="was not called"):
            next(batches)
        for layer in (torch.nn.BatchNorm1d(2, affine=False), torch.nn.Embedding(2, 2, max_norm=1)):
            with pytest.raises(InputError):
                PrivateOptimizer(trainer, layer, sgd, max_grad_norm=1)


@pytest.mark.filterwarnings("ignore:Full backward hook")
def test_opacus_loop_ends_although_its_last_update_has_no_outcome(tmp_path, clock, caplog):
    model = torch.nn.Linear(2000, 1, bias=False)
    with run_cluster(tmp_path, tensors={"weight": np.zeros((1, 2000), np.float32)}) as cluster:
        config = create_trainer_config(cluster, privacy=create_policy(clock.now - 1, 30))
        with TorchTrainer(config, model) as trainer:
            sgd = torch.optim.SGD(model.parameters())
            optimizer = PrivateOptimizer(trainer, model, sgd, max_grad_norm=1, flush_timeout_seconds=0.1)
            private_model = opacus.GradSampleModule(model, loss_reduction="sum")
            clock.now += 6
            for rows in optimizer.iterate_batches([1], fraud_rate=1, legitimate_rate=1):
                private_model(torch.ones(1, 2000)[rows]).sum().backward()
                optimizer.step()
                clock.now += 1000
            assert trainer.has_pending_update and "up to 0.1 s" in caplog.text


@pytest.mark.filterwarnings("ignore:Full backward hook")
def test_opacus_refuses_what_the_noise_does_not_cover(linear_cluster):
    model, features = torch.nn.Linear(2000, 1, bias=False), torch.ones(2, 2000)
    config = create_trainer_config(linear_cluster, privacy=create_policy(time.time() - 1, 3600))
    with TorchTrainer(config, model) as trainer:
        for layer, count, message in [
            (torch.nn.Linear(2, 2), 1, "'bias' would train without noise"),
            (torch.nn.Linear(2, 2).bfloat16(), 2, "bfloat16"),
            (mark_private(torch.nn.Linear(2, 2)), 2, "marked private"),
        ]:
            with pytest.raises(InputError, match=message):
                PrivateOptimizer(trainer, layer, torch.optim.SGD([*layer.parameters()][:count]), max_grad_norm=1)
        sgd, private_model = torch.optim.SGD(model.parameters()), opacus.GradSampleModule(model, loss_reduction="sum")
        optimizer = PrivateOptimizer(trainer, model, sgd, max_grad_norm=1, step_seconds=0.01)
        batches = optimizer.iterate_batches([0, 1], fraud_rate=1, legitimate_rate=1)
        features[0, 0] = torch.inf
        for row in next(batches):
            private_model(features[row, None]).sum().backward()
        optimizer.step()
        assert model.weight.grad.isfinite().all()
        optimizer.zero_grad()
        for rows in [next(batches)] * 2:
            private_model(features[rows]).sum().backward()
        with pytest.raises(InputError, match="4 gradients for a batch of 2"):
            optimizer.step()
        with pytest.raises(InputError, match="budget again"):
            next(optimizer.iterate_batches([0, 1], fraud_rate=1, legitimate_rate=1, times=[0, 0]))


def test_adopted_policy_leaves_out_an_invalid_file_and_reports_it_after_a_pause(tmp_path, clock, monkeypatch):
    def record_problem(problem):
        problems.append(problem)
        clock.now += 10
        if trainer.version:
            trainer.stop_event.set()

    model, problems = FraudModel(SPECIFICATION), []
    monkeypatch.setattr(training, "_REFRESH_SECONDS", 0.01)
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=FraudModel(SPECIFICATION).tensors) as cluster:
        config = create_config(cluster, 0, min_submit_interval_seconds=0, privacy=create_policy(clock.now + 25))
        (directory := tmp_path / "records").mkdir()
        shutil.copy(config.data.path, directory)
        (directory / "invalid.parquet").write_bytes(b"damaged")
        data = msgspec.structs.replace(config.data, path=directory)
        with trainer_module.Trainer(config, model.tensors, is_jump_check_enabled=False) as trainer:
            monkeypatch.setattr(trainer, "set_data_problem", record_problem)
            arguments = trainer, model, data, config.private_sampling, lambda: None
            with pytest.raises(InputError, match=r"invalid\.parquet"):
                training.run_private_training(*arguments)
            training.run_private_training(*arguments, is_running=True)
    assert set(problems) == {"refresh_failed"}


def test_running_train_commands_become_private_when_the_roster_requires_it(tmp_path):
    with run_cluster(
        tmp_path,
        trainer_ids=["bank0/trainer", "bank1/trainer"],
        parameters=Parameters(buffer_size=2, max_byzantine_count=0),
        tensors=FraudModel(SPECIFICATION).tensors,
        application=encode_specification(SPECIFICATION),
    ) as cluster:
        configs = [create_config(cluster, index, min_submit_interval_seconds=0.1) for index in range(2)]
        save_config(admin_path := tmp_path / "admin.toml", cluster.get_client_config(cluster.admin_id))

        def read_sequences():
            paths = [config.state_directory / LEDGER_FILE_NAME for config in configs]
            return np.array([json.loads(path.read_text())["last_sequence"] if path.exists() else 0 for path in paths])

        with start_trainer(configs[0]) as first:
            poll_until((configs[0].state_directory / "outbox").exists, 120)
            options = "--epsilon", 8, "--start-time", datetime.datetime.now(datetime.UTC).isoformat()
            assert "epsilon" in run_command("consortium", "require-privacy", admin_path, *options)
            with start_trainer(configs[1]) as second:
                poll_until(lambda: read_sequences().min() >= 6, 200)
                for process in (first, second):
                    process.send_signal(signal.SIGTERM)
                    assert process.wait(60) == 0
