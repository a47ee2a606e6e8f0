"""The default timeouts, which conftest.py lifts for the other tests, in virtual time."""

import asyncio
import contextlib
import math
import random
import ssl
from types import SimpleNamespace

import pytest

from tests.storage.test_endpoints import BUSY, create_endpoints, record_head
from tests.support.interleaving.loop import VirtualLoop
from tests.support.slices import SLICED_LAYOUT
from tests.support.step_driver import InlineDriver
from volary import retry
from volary.client import failover, storage_nodes
from volary.concurrency import Notifier
from volary.protocol.errors import Reason, UnavailableError
from volary.protocol.messages import Refusal
from volary.protocol.storage import RegistrationResult, StepProgress
from volary.storage import disk, scatter, submission
from volary.store.commit import sharded_step
from volary.store.commit.step_driver import StepDriver
from volary.store.shards import inventories, nodes, rounds
from volary.store.submit import payload_repair

NODE_IDS = [f"bank{index}/storage" for index in range(4)]


@pytest.fixture(autouse=True)
def tolerate_slow_nodes():
    """Overrides the fixture of conftest.py."""


@pytest.fixture
def loop(monkeypatch):
    loop = VirtualLoop(random.Random(0), lambda: 0.0)
    for module in (retry, failover, storage_nodes, disk, scatter, sharded_step, nodes, rounds, payload_repair):
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=loop.time))
    return loop


def advance_time(loop, seconds):
    loop.run_until_complete(asyncio.sleep(seconds))


async def hang_call(*_):
    await asyncio.sleep(3600)


def create_membership(node_count):
    return SimpleNamespace(storage_nodes=dict.fromkeys(NODE_IDS[:node_count]))


def create_ready_nodes(node_count):
    """Each node has reported every slice of the update `update`."""
    storage = nodes.StorageNodes(SLICED_LAYOUT, create_membership(node_count), ssl.create_default_context(), None, 1)
    for node_id in NODE_IDS[:node_count]:
        storage.inventories._followers[node_id] = inventories._Follower(state="ready", poll_time=math.inf)
        storage.holdings.apply_changes(node_id, {"update": storage.holdings.full_mask}, 0.0)
    return storage


@pytest.mark.parametrize(
    ("fault", "expected_seconds", "is_used"), [("silent", 12, False), ("busy", 12, False), ("overloaded", 45, True)]
)
def test_a_call_goes_to_the_replicas_after_12_seconds_or_45_under_overload(loop, fault, expected_seconds, is_used):
    endpoints = create_endpoints(10)

    def get_progress():
        record_head(endpoints, int(loop.time()) if fault == "overloaded" else 0)
        return 0

    async def attempt(url, stall_timeout):
        if fault == "silent":
            await hang_call()
        raise BUSY

    assert loop.run_until_complete(endpoints.call_any(attempt, 3600, get_progress)) is None
    assert (loop.time(), endpoints.is_used) == (expected_seconds, is_used)


def test_a_disk_is_failing_once_a_write_has_run_for_5_seconds(loop, tmp_path, monkeypatch):
    monkeypatch.setattr(disk, "asyncio", SimpleNamespace(to_thread=lambda _: asyncio.sleep(6)))
    monitor, states = disk.DiskMonitor(tmp_path, 0), []
    loop.create_task(monitor.probe_disk())
    for seconds in (4.9, 0.2, 1.0):
        advance_time(loop, seconds)
        states.append(monitor.is_failing)
    assert states == [False, True, False]


def test_a_disk_is_failing_for_5_seconds_after_a_failed_write(loop, tmp_path, monkeypatch):
    async def fail_write(_):
        raise OSError

    monkeypatch.setattr(disk, "asyncio", SimpleNamespace(to_thread=fail_write))
    monitor, states = disk.DiskMonitor(tmp_path, 0), []
    with contextlib.suppress(OSError):
        loop.run_until_complete(monitor.probe_disk())
    for seconds in (4.9, 0.2):
        advance_time(loop, seconds)
        states.append(monitor.is_failing)
    assert states == [True, False]


def test_a_gateway_replaces_a_slow_holder_after_5_seconds(loop, monkeypatch):
    monkeypatch.setattr(scatter, "select_pieces", lambda bundle, _: bundle)

    def push_bundle(node_id, _):
        return asyncio.create_task(asyncio.sleep(3600 if node_id == NODE_IDS[0] else 0, True))

    writer = scatter.Scatter(SLICED_LAYOUT, create_membership(4), SimpleNamespace(push_bundle=push_bundle))
    loop.run_until_complete(writer.store_bundle(None, stored_masks := {}))
    assert (loop.time(), stored_masks) == (5, dict.fromkeys(NODE_IDS[1:], 0b1111))


def test_a_gateway_replaces_an_unreported_holder_after_3_seconds(loop):
    stored_masks, reported_masks = dict.fromkeys(NODE_IDS[:3], 0b1111), dict.fromkeys(NODE_IDS[1:3], 0b1111)

    async def register_updates(registrations, _):
        return [RegistrationResult(refusal=Refusal(Reason.UNAVAILABLE, ""), reported_masks=reported_masks)]

    async def register_copies():
        writer = scatter.Scatter(SLICED_LAYOUT, create_membership(4), None)
        client = SimpleNamespace(register_updates=register_updates)
        submissions = submission.StorageSubmissions(SLICED_LAYOUT, client, writer, None)
        return await submissions._register_copies(None, stored_masks)

    assert loop.run_until_complete(register_copies()) is None
    assert (loop.time(), stored_masks) == (pytest.approx(3, abs=0.1), reported_masks)


def test_a_quick_read_gives_each_node_2_seconds_and_then_skips_it(loop):
    storage = create_ready_nodes(3)
    storage.calls.read_bundles = hang_call
    for _ in range(2):
        assert loop.run_until_complete(storage.fetch_envelope("update", is_quick=True)) is None
        assert loop.time() == 3 * 2


def create_sharded_step(monkeypatch, storage, compute_version, refresh_time=math.inf, reconnection_time=-math.inf):
    """Return a function that runs an attempt of a step, and one that tells whether the nodes get another."""
    monkeypatch.setattr(StepDriver, "_compute_version", compute_version)
    monkeypatch.setattr(sharded_step, "is_sliced", lambda _: True)
    pending = {"update": SimpleNamespace(header="header")}
    ledger = SimpleNamespace(view=SimpleNamespace(pending=pending), changed=Notifier())
    ledger.refresh_time, ledger.reconnection_time = refresh_time, reconnection_time
    blobs = SimpleNamespace(storage=storage, directory=SimpleNamespace(select_missing=lambda _, names: set(names)))
    driver = InlineDriver(None, storage.calls, copy_message=lambda message, _: message)
    step = sharded_step.ShardedStep(blobs, ledger, create_membership(3), lambda: asyncio.sleep(0, driver))
    buffer = SimpleNamespace(seal=SimpleNamespace(version=1))
    return lambda: step.run_step(buffer, ["update"], lambda: True), lambda: step.is_preferred(buffer, ["update"])


def test_nodes_that_never_compute_fail_the_step_after_15_seconds_and_are_left_out_for_60(loop, monkeypatch):
    storage = create_ready_nodes(3)
    storage.calls.call_node = lambda *_: asyncio.sleep(0.5, StepProgress(1, [], []))
    run_step, _ = create_sharded_step(monkeypatch, storage, lambda driver, request, step: step.run_round(b"input"))
    with pytest.raises(UnavailableError, match="no two storage nodes agreed"):
        loop.run_until_complete(run_step())
    assert 15 < loop.time() <= 15 + rounds.HOLD_SECONDS
    advance_time(loop, 59.9)
    assert not storage.can_compute_step
    advance_time(loop, 0.2)
    assert storage.can_compute_step


@pytest.mark.parametrize(
    "ledger_times", [{"refresh_time": 5}, {"reconnection_time": 10}], ids=["cut_off", "reconnected"]
)
def test_a_replica_that_lost_its_quorum_during_a_step_blames_no_node(loop, monkeypatch, ledger_times):
    storage = create_ready_nodes(3)
    storage.calls.call_node = lambda *_: asyncio.sleep(0.5, StepProgress(1, [], []))
    run_step, _ = create_sharded_step(
        monkeypatch, storage, lambda driver, request, step: step.run_round(b"input"), **ledger_times
    )
    with pytest.raises(UnavailableError, match="no two storage nodes agreed"):
        loop.run_until_complete(run_step())
    assert not storage.stalled_ids


def test_all_attempts_of_a_step_on_the_nodes_share_30_seconds(loop, monkeypatch):
    async def fail_rounds(*_):
        await asyncio.sleep(20)
        raise UnavailableError("the nodes disagree")

    run_step, is_preferred = create_sharded_step(monkeypatch, create_ready_nodes(3), fail_rounds)
    for message in ("disagree", "took over"):
        assert is_preferred()
        with pytest.raises(UnavailableError, match=message):
            loop.run_until_complete(run_step())
    assert loop.time() == 30
    assert not is_preferred()


def test_a_driver_that_does_not_answer_is_closed_after_35_seconds(loop, monkeypatch):
    closing_times = []
    monkeypatch.setattr(InlineDriver, "post_message", lambda *_: None)
    monkeypatch.setattr(InlineDriver, "close", lambda _: asyncio.sleep(0, closing_times.append(loop.time())))
    run_step, is_preferred = create_sharded_step(monkeypatch, create_ready_nodes(3), None)
    with pytest.raises(UnavailableError, match="the step driver failed: TimeoutError"):
        loop.run_until_complete(run_step())
    assert (closing_times, is_preferred()) == ([35], False)


def test_a_restarted_replica_waits_10_seconds_for_unreachable_nodes(loop):
    storage, states = create_ready_nodes(3), []
    storage.inventories._followers[NODE_IDS[0]].state = "unreachable"
    ledger, outcomes = SimpleNamespace(unreachable_ids=set()), SimpleNamespace(missing_since={})
    repair = payload_repair.PayloadRepair(ledger, outcomes, SimpleNamespace(storage=storage))
    for _ in range(12):
        repair.record_readiness()
        states.append(repair._is_waiting_for_nodes())
        advance_time(loop, 1)
    assert states == [True] * 10 + [False] * 2
