import itertools
from collections import Counter

import numpy as np
import pytest

from volary.testbed.attacks import Placement
from volary.testbed.simulator import SimulationSettings
from volary.testbed.simulator.schedule import build_schedule


def count_steps(versions):
    """Return the number of local steps behind each submission."""
    totals, step_counts = Counter(), {}
    for work in (work for version in versions for work in version.work):
        totals[work.trainer] += work.step_count
        if work.submission:
            step_counts[work.submission] = totals.pop(work.trainer)
    return step_counts


@pytest.mark.parametrize("placement", Placement)
@pytest.mark.parametrize("arrival_rate_factor", [0.1, 1, 3])
def test_schedule_keeps_the_protocol_rules(placement, arrival_rate_factor):
    settings = SimulationSettings(attacker_share=0.25, placement=placement, arrival_rate_factor=arrival_rate_factor)
    parameters, schedule = settings.derive_parameters(), build_schedule(settings)
    trained, last_sequences = set(), Counter()
    for version, scheduled in enumerate(schedule.versions):
        trainers = {submission.trainer for submission in scheduled.submissions}
        assert not version or len(trainers) == len(scheduled.submissions) >= parameters.buffer_size
        assert not version or not placement.is_in_every_buffer or trainers >= set(schedule.attackers)
        for submission in scheduled.submissions:
            assert submission in trained
            assert 0 <= version - 1 - submission.base_version <= parameters.max_staleness
            assert submission.sequence == last_sequences[submission.trainer] + 1
            last_sequences[submission.trainer] += 1
        trained.update(work.submission for work in scheduled.work)
    assert len(schedule.attackers) == parameters.max_byzantine_count
    assert max(b.seal_time - a.seal_time for a, b in itertools.pairwise(schedule.versions)) < 60


def test_burst_puts_all_attackers_into_one_buffer_per_period():
    schedule = build_schedule(SimulationSettings(attacker_share=0.25, placement=Placement.BURSTS))
    burst_times = []
    for scheduled in schedule.versions:
        if attackers := {submission.trainer for submission in scheduled.submissions} & set(schedule.attackers):
            assert attackers == set(schedule.attackers)
            burst_times.append(scheduled.seal_time)
    assert [seal_time // 50 for seal_time in np.subtract(burst_times, 125)] == [0, 5, 10, 15, 20, 25]


def test_schedule_does_not_depend_on_the_attack_or_the_rule():
    honest = build_schedule(SimulationSettings(attacker_share=0.1))
    assert honest == build_schedule(SimulationSettings(attacker_share=0.1, attack="alie", rule="mean"))
    assert honest != build_schedule(SimulationSettings(attacker_share=0.1, seed=1))


def test_slow_banks_send_fewer_and_staler_updates():
    settings = SimulationSettings()
    staleness = {False: [], True: []}
    for version, scheduled in enumerate(build_schedule(settings).versions):
        for submission in scheduled.submissions:
            is_slow = submission.trainer // settings.trainers_per_bank in settings.get_slow_banks()
            staleness[is_slow].append(version - 1 - submission.base_version)
    assert 0 < len(staleness[True]) < 0.1 * len(staleness[False])
    assert np.mean(staleness[True]) > 3 * np.mean(staleness[False])


def test_starving_buffer_takes_partial_work():
    settings = SimulationSettings(slow_bank_share=1.0)
    versions = build_schedule(settings).versions
    assert len(versions) > settings.duration_seconds / 30
    assert max(count_steps(versions[2:]).values()) < settings.local_step_count


@pytest.mark.parametrize("is_rebasing", [False, True])
def test_rebasing_spreads_equal_work_over_later_versions(is_rebasing):
    settings = SimulationSettings(is_rebasing=is_rebasing)
    versions = build_schedule(settings).versions
    assert set(count_steps(versions).values()) == {settings.local_step_count}
    submitted = [work for version in versions for work in version.work if work.submission]
    assert any(work.version > work.submission.base_version for work in submitted) == is_rebasing
