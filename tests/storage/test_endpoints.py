"""When a client leaves the storage nodes for the replicas."""

import asyncio
from types import SimpleNamespace

import pytest

from volary.client import storage_nodes
from volary.client.storage_nodes import Admissions, StorageEndpoints
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.roster import Member, Parameters, Role, Roster

BUSY = RefusalError(Reason.RATE_LIMITED, "busy")
DOWN = UnavailableError("down")


def create_endpoints(node_count=3):
    members = {f"bank/{index}": Member(Role.STORAGE, ("",), f"https://node:{index + 1}") for index in range(node_count)}
    endpoints = StorageEndpoints()
    endpoints.apply_roster(Roster(0, None, Parameters(3, 0), members))
    return endpoints


async def call_failing_nodes(endpoints, *errors):
    """Each attempt raises the next error."""
    remaining = iter(errors)

    async def attempt(url, stall_timeout):
        raise next(remaining)

    return await endpoints.call_any(attempt, 0, int)


@pytest.mark.parametrize("errors", [(BUSY,), (DOWN, BUSY), (DOWN, DOWN, BUSY)])
async def test_overload_does_not_move_to_the_replicas(errors):
    with pytest.raises(UnavailableError):
        await call_failing_nodes(endpoints := create_endpoints(), *errors)
    assert endpoints.is_used


@pytest.mark.parametrize(
    ("error", "is_used"), [(DOWN, False), (IntegrityError("false"), True), (RefusalError(Reason.TOO_STALE, ""), True)]
)
async def test_other_failures_do_and_only_an_outage_lasts(error, is_used):
    assert await call_failing_nodes(endpoints := create_endpoints(), error, error, error) is None
    assert endpoints.is_used == is_used


def record_head(endpoints, version=0, is_active=True, unreachable_ids=()):
    hints = {"is_storage_active": is_active, "unreachable_storage_ids": unreachable_ids}
    endpoints.record_head(version, SimpleNamespace(**hints, denied_storage_fingerprints=()))


@pytest.mark.parametrize(("count", "moved_count"), [(1, 1), (2, 2), (3, 0)])
def test_up_to_two_nodes_that_a_head_lists_as_unreachable_are_asked_last(count, moved_count):
    endpoints = create_endpoints(5)
    urls = [endpoint.url for endpoint in endpoints.nodes.rank_endpoints()]
    record_head(endpoints, unreachable_ids=["unknown"])
    record_head(endpoints, unreachable_ids=[f"bank/{int(url[-1]) - 1}" for url in urls[:count]])
    new_urls = [endpoint.url for endpoint in endpoints.nodes.rank_endpoints(is_urgent=True)]
    assert (new_urls[: 5 - moved_count], len(new_urls)) == (urls[moved_count:], 5)


@pytest.mark.parametrize("cause", ["inactive nodes", "store outage", "none"])
async def test_a_bypass_ends_with_its_known_cause(monkeypatch, cause):
    record_head(endpoints := create_endpoints())
    assert await call_failing_nodes(endpoints, DOWN, DOWN, DOWN) is None
    monkeypatch.setattr(storage_nodes, "_OUTAGE_SECONDS", -1.0 if cause == "store outage" else 3600.0)
    if cause == "inactive nodes":
        record_head(endpoints, is_active=False)
        assert not endpoints.is_used
    record_head(endpoints)
    assert endpoints.is_used == (cause != "none")


@pytest.mark.parametrize("activity", ["none", "commits", "slow transfer"])
async def test_only_commits_and_transferred_bytes_extend_the_deadline(monkeypatch, activity):
    """Each sample of the progress calls `get_progress`, so the test depends on no duration."""
    monkeypatch.setattr(storage_nodes, "_SAMPLE_SECONDS", 0.001)
    monkeypatch.setattr(storage_nodes, "DEADLINE_SECONDS", 0.01)
    endpoints, sample_count, is_due = create_endpoints(), 0, asyncio.Event()

    def get_progress():
        nonlocal sample_count
        sample_count += 1
        if sample_count > 100:
            is_due.set()
        record_head(endpoints, sample_count if activity == "commits" else 0)
        return 40 * sample_count if activity == "slow transfer" else 0

    async def attempt(url, stall_timeout):
        if not is_due.is_set():
            raise BUSY
        return "result"

    assert await endpoints.call_any(attempt, 3600, get_progress) == (None if activity == "none" else "result")
    assert endpoints.is_used == (activity != "none")


async def test_an_upload_does_not_wait_for_the_only_node_that_has_not_refused_it():
    endpoints = create_endpoints()
    slow_url = endpoints.nodes.rank_endpoints()[-1].url

    async def attempt(url, stall_timeout):
        if url == slow_url:
            await asyncio.sleep(60)
            return "result"
        raise RefusalError(Reason.UNAVAILABLE, "too few nodes")

    assert await endpoints.call_any(attempt, 3600, int, lambda *_: asyncio.sleep(0)) is None


async def test_a_node_that_has_reached_the_deadline_is_asked_last(monkeypatch):
    monkeypatch.setattr(storage_nodes, "DEADLINE_SECONDS", 0.1)
    endpoints = create_endpoints()
    slow_url = endpoints.nodes.rank_endpoints()[0].url
    assert await endpoints.call_any(lambda *_: asyncio.Event().wait(), 3600, int) is None
    assert endpoints.nodes.rank_endpoints()[-1].url == slow_url


async def test_two_nodes_are_not_used():
    assert await call_failing_nodes(create_endpoints(2)) is None


async def test_a_call_moves_to_the_replicas_if_the_nodes_are_revoked_during_it():
    async def attempt(url, stall_timeout):
        endpoints.apply_roster(Roster(1, None, Parameters(3, 0), {}))
        raise DOWN

    endpoints = create_endpoints()
    assert await endpoints.call_any(attempt, 3600, int) is None


@pytest.mark.parametrize(("busy_seconds", "expected_count"), [(3600.0, 1), (0.0, 2)])
async def test_a_client_leaves_a_busy_node_only_after_a_while(monkeypatch, busy_seconds, expected_count):
    monkeypatch.setattr("volary.client.storage_nodes._BUSY_SECONDS", busy_seconds)
    endpoints, urls = create_endpoints(), set()

    async def attempt(url, stall_timeout):
        urls.add(url)
        raise BUSY

    for _ in range(2):
        with pytest.raises(UnavailableError):
            await endpoints.call_any(attempt, 0, int)
    assert len(urls) == expected_count


@pytest.mark.parametrize("cause", ["first upload is overdue", "first upload has failed"])
def test_a_second_node_gets_no_upload_while_the_first_is_recent(monkeypatch, cause):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(storage_nodes, "time", SimpleNamespace(monotonic=lambda: clock.now))
    admissions, clock.now = Admissions(), 20.0
    assert admissions.get_waited_seconds() == 20
    admissions.accept_admission("first")
    admissions.accept_admission("first")
    admissions.record_failure("second")
    with pytest.raises(RefusalError) as error:
        admissions.accept_admission("second")
    assert (error.value.reason, admissions.get_waited_seconds()) == (Reason.RATE_LIMITED, 0)
    if cause == "first upload is overdue":
        clock.now += 10
    else:
        admissions.record_failure("first")
    admissions.accept_admission("second")
