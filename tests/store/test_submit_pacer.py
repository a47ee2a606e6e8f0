"""The pacer in a closed loop with the trainers' timers and a store that saves a fixed number of updates a second."""

import random
from collections import deque

import numpy as np
import pytest

from volary.protocol.messages import ReplicaHealth
from volary.store.submit.pacer import SubmitPacer
from volary.trainer.submit_interval import FIRST_SHARE_RANGE, SubmitTimer

TICK_SECONDS = 0.25
TICKS_PER_VERSION = 5


def create_health(save_seconds, name="a", heartbeat_seconds=None):
    return ReplicaHealth(name, "", "ready", save_seconds=save_seconds, heartbeat_seconds=heartbeat_seconds or {})


def simulate_store(get_capacity, duration_seconds, trainer_count=1000, is_paced=True):
    """Return the time and the latency of each save. A trainer learns the interval with each version."""
    rng, pacer = random.Random(0), SubmitPacer()
    timers = [SubmitTimer(None, rng.uniform(*FIRST_SHARE_RANGE)) for _ in range(trainer_count)]
    for timer in timers:
        timer.record_start(0, trainer_count, 1000)
    idle, saved, queue, saves = set(range(trainer_count)), [], deque(), []
    for tick in range(int(duration_seconds / TICK_SECONDS)):
        now = tick * TICK_SECONDS
        if tick % TICKS_PER_VERSION == 0:
            idle.update(saved)
            saved.clear()
            for timer in timers:
                timer.record_head(0, pacer.interval_seconds * is_paced)
        for index in [index for index in idle if timers[index].get_due_time(0) <= now]:
            idle.remove(index)
            timers[index].record_update(now, trainer_count, 1000, 0)
            queue.append((index, now))
        for _ in range(min(len(queue), int(get_capacity(now) * TICK_SECONDS))):
            index, submit_time = queue.popleft()
            saved.append(index)
            saves.append((now, now - submit_time + 0.05))
            pacer.observe_save(*saves[-1])
        pacer.update_interval(now, [create_health(pacer.save_seconds)], trainer_count, 0)
    return np.array(saves)


def select_latencies(saves, start_time, end_time):
    return saves[(start_time <= saves[:, 0]) & (saves[:, 0] < end_time), 1]


@pytest.mark.parametrize("capacity", [100, 200, 300])
def test_overloaded_store_keeps_its_throughput_with_a_short_queue(capacity):
    latencies = select_latencies(simulate_store(lambda _: capacity, 90), 45, 90)
    assert len(latencies) / 45 > 0.9 * capacity
    assert np.quantile(latencies, 0.99) < 2


def test_queue_is_long_if_trainers_ignore_the_interval():
    assert np.median(select_latencies(simulate_store(lambda _: 100, 60, is_paced=False), 30, 60)) > 5


def test_rate_returns_after_a_loss_of_capacity():
    saves = simulate_store(lambda now: 100 if 10 <= now < 30 else 1000, 100)
    assert len(select_latencies(saves, 90, 100)) / 10 > 450


def run_pacer(replicas, trainer_count=1200):
    pacer = SubmitPacer()
    for now in range(100):
        pacer.update_interval(now, replicas, trainer_count, 0)
    return pacer.interval_seconds


def test_one_replica_does_not_move_the_interval():
    assert run_pacer([create_health(0.05), create_health(1e9), create_health(None)]) == pytest.approx(2.4)
    assert run_pacer([create_health(9.0), create_health(9.0), create_health(0.0)]) == 20


def test_slow_saves_do_not_throttle_a_small_roster():
    assert run_pacer([create_health(1e9)], trainer_count=25) == 0.5


def test_distance_between_replicas_is_no_overload():
    replicas = [create_health(0.7, name, dict.fromkeys(set("abc") - {name}, 0.16)) for name in "abc"]
    assert run_pacer(replicas) == pytest.approx(2.4)
    assert run_pacer([create_health(0.7)]) > 6


def test_heartbeats_that_the_load_delays_do_not_hide_it():
    pacer = SubmitPacer()
    for now in range(100):
        seconds = 0.16 if now else 0.002
        replicas = [create_health(0.7, name, dict.fromkeys(set("abc") - {name}, seconds)) for name in "abc"]
        pacer.update_interval(now, replicas, 1200, 0)
    assert pacer.interval_seconds > 6
