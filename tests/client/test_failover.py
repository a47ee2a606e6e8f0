"""Which errors end a call, without a network."""

import pytest

from volary.client.failover import ReplicaSet
from volary.protocol.errors import IntegrityError, Reason, RefusalError

URLS = [f"https://127.0.0.1:{port}" for port in (1, 2, 3)]


@pytest.mark.parametrize("error", [IntegrityError("expired certificate"), RefusalError(Reason.NOT_A_MEMBER, "lagging")])
async def test_one_faulty_and_one_busy_replica_do_not_end_a_call(error):
    errors = [error, RefusalError(Reason.RATE_LIMITED, "queued")]

    async def attempt(url, stall_timeout):
        if errors:
            raise errors.pop(0)
        return "served"

    assert await ReplicaSet(URLS).call_any(attempt, timeout=30) == "served"
