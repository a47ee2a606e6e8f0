import itertools
from collections import Counter

import numpy as np
import pytest

from volary.aggregation.step import run_step
from volary.codec.sparse import decode_sparse
from volary.testbed.attacks import Placement
from volary.testbed.models import Model, Optimizer
from volary.testbed.simulator import SimulationSettings, run_simulation, workload
from volary.testbed.simulator.schedule import build_schedule
from volary.trainer.parameters import ArrayParameters

pytestmark = pytest.mark.simulation

STEP_COUNT = 4


class StepCounter(Model, Optimizer):
    """Each step adds 1 to the only parameter, so an update's value is its number of steps."""

    def __init__(self, settings):
        self.value = np.zeros(1, np.float32)
        self.parameters = ArrayParameters({"value": self.value})
        self.rebase_count = self.expected_value = 0
        self.instances.append(self)

    def create_optimizer(self, dataset, rng):
        return self

    def compute_scores(self, dataset):
        return np.zeros(len(dataset), np.float32)

    def start_update(self):
        self.expected_value = self.value.item()

    def run_steps(self, step_count):
        self.rebase_count += self.value.item() != self.expected_value
        self.value += step_count
        self.expected_value = self.value.item()

    def scale_learning_rate(self, factor):
        raise NotImplementedError


@pytest.fixture(autouse=True)
def prepare_simulation(monkeypatch):
    monkeypatch.setattr(workload, "TEST_ROW_COUNT", 1000)
    monkeypatch.setattr(workload, "RECALL_ROW_COUNT", 1000)
    monkeypatch.setattr(StepCounter, "instances", [], raising=False)


def record_steps(**overrides):
    """Return the settings and the input of every step."""
    fields = {"bank_count": 8, "mean_record_count": 10, "local_step_count": STEP_COUNT, "duration_seconds": 400.0}
    fields["min_submit_interval_seconds"] = 3600.0
    settings, steps = SimulationSettings(model=f"{__name__}:StepCounter", rule="mean", **fields | overrides), []
    run_simulation(settings, lambda inputs: steps.append(inputs) or run_step(inputs))
    return settings, steps


def count_local_steps(steps):
    return [round(decode_sparse(step.layout, payload)[1].sum()) for step in steps for payload in step.payloads.values()]


def get_attacker_ids(settings):
    return {settings.get_trainer_ids()[index] for index in build_schedule(settings).attackers}


@pytest.mark.parametrize("placement", Placement)
@pytest.mark.parametrize("arrival_rate_factor", [0.1, 3])
def test_simulation_keeps_the_protocol_rules(placement, arrival_rate_factor):
    settings, steps = record_steps(attacker_share=0.25, placement=placement, arrival_rate_factor=arrival_rate_factor)
    parameters, attackers, sequences = settings.derive_parameters(), get_attacker_ids(settings), Counter()
    for step in steps:
        trainers = {entry.trainer for entry in step.entries}
        assert len(trainers) == len(step.entries) >= parameters.buffer_size
        assert not placement.is_in_every_buffer or trainers >= attackers
        sequences.update(trainers)
        for entry in step.entries:
            assert 0 <= step.parent.version - entry.base_version <= parameters.max_staleness
            assert entry.update_id == f"{entry.trainer}-{sequences[entry.trainer]}"
    assert len(attackers) == parameters.max_byzantine_count
    assert np.diff([0, *(step.seal.time for step in steps), settings.duration_seconds]).max() < 60


def test_arrival_rate_factor_scales_the_work_after_the_first_quarter():
    normal, slow = (sum(count_local_steps(record_steps(arrival_rate_factor=factor)[1])) for factor in (1, 0.5))
    assert slow / normal == pytest.approx(0.25 + 0.75 * 0.5, abs=0.1)


@pytest.mark.parametrize("step_seconds", [0.2, 2.0])
def test_default_interval_starts_short_but_follows_the_previous_result(step_seconds):
    fields = {"slow_bank_share": 0.0, "fast_transfer_seconds": 0.05, "duration_seconds": 60.0}
    settings, steps = record_steps(min_submit_interval_seconds=None, step_seconds=step_seconds, **fields)
    merged_versions = {}
    for step in steps:
        for entry in step.entries:
            assert step.rebased_versions[entry.update_id] >= merged_versions.get(entry.trainer, 0)
            merged_versions[entry.trainer] = step.seal.version
    interval_seconds = 60 * len(settings.get_trainer_ids()) / sum(len(step.entries) for step in steps)
    assert 2 <= interval_seconds < 3


def test_burst_puts_all_attackers_into_one_buffer_per_period():
    settings, steps = record_steps(attacker_share=0.25, placement=Placement.BURSTS, burst_period_seconds=100.0)
    burst_times = []
    for step in steps:
        if attackers := {entry.trainer for entry in step.entries} & get_attacker_ids(settings):
            assert attackers == get_attacker_ids(settings)
            burst_times.append(step.seal.time)
    assert [seal_time // 25 for seal_time in burst_times] == [2, 6, 10, 14]


def test_roster_lists_the_record_count_of_each_trainer():
    settings, steps = record_steps(duration_seconds=30.0)
    expected = zip(
        settings.get_trainer_ids(), map(len, workload.create_workload(settings).trainer_datasets), strict=True
    )
    assert steps[0].roster.get_record_counts() == dict(expected)


def test_schedule_does_not_depend_on_the_attack():
    def list_buffers(**overrides):
        return [(step.seal.time, step.entries) for step in record_steps(attacker_share=0.25, **overrides)[1]]

    assert list_buffers(attack="alie") == list_buffers() != list_buffers(seed=1)


def test_slow_banks_send_fewer_and_staler_updates():
    (settings, steps), staleness = record_steps(bank_count=25), {False: [], True: []}
    for step in steps:
        for entry in step.entries:
            bank = settings.get_trainer_ids().index(entry.trainer) // settings.trainers_per_bank
            age = step.parent.version - step.rebased_versions[entry.update_id]
            staleness[bank in settings.get_slow_banks()].append(age)
    assert 0 < len(staleness[True]) < 0.2 * len(staleness[False])
    assert np.mean(staleness[True]) > 2 * np.mean(staleness[False])


def test_trainers_send_partial_work_at_the_submit_interval():
    settings, steps = record_steps(min_submit_interval_seconds=5.0, slow_bank_share=0.0)
    counts = Counter(entry.trainer for step in steps for entry in step.entries)
    assert list(counts.values()) == pytest.approx([settings.duration_seconds / 5] * len(counts), rel=0.05)


def test_starving_buffer_takes_partial_work():
    settings, steps = record_steps(slow_bank_share=1.0)
    assert len(steps) > settings.duration_seconds / 30
    assert np.median(count_local_steps(steps)) < STEP_COUNT


def test_loop_that_ignores_requests_for_work_keeps_its_step_rate(monkeypatch):
    def run_loop(model, trainer, optimizer, pace):
        trainer.synchronize()
        for step in pace.iterate_steps(trainer):
            assert step <= 1 + pace.get_time() * pace.step_count / pace.work_period_seconds
            optimizer.run_steps(1)

    monkeypatch.setattr(StepCounter, "run_loop", run_loop)
    assert record_steps()[1] == []
    assert all(model.value for model in StepCounter.instances[1:])


@pytest.mark.parametrize("is_synchronizing", [False, True])
def test_only_a_synchronizing_loop_moves_its_work_onto_later_versions(is_synchronizing):
    step_counts = count_local_steps(record_steps(is_synchronizing=is_synchronizing)[1])
    assert np.median(step_counts) == max(step_counts) == STEP_COUNT
    assert any(model.rebase_count for model in StepCounter.instances) == is_synchronizing


@pytest.mark.parametrize("mean_uptime_seconds", [None, 200.0])
def test_only_a_crash_replaces_the_optimizer(mean_uptime_seconds):
    settings, _ = record_steps(mean_uptime_seconds=mean_uptime_seconds)
    trainers = build_schedule(settings).trainers
    crash_times = itertools.chain.from_iterable(timing.crash_times for timing in trainers)
    restart_count = sum(time + settings.restart_seconds <= settings.duration_seconds for time in crash_times)
    assert bool(restart_count) == bool(mean_uptime_seconds)
    assert len(StepCounter.instances) == 1 + len(trainers) + restart_count
