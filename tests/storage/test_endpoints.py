"""When a client leaves the storage nodes for the replicas."""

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
