import pytest

from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.retry import retry_operation


def create_operation(*errors):
    remaining_errors = list(errors)

    async def run_operation():
        if remaining_errors:
            raise remaining_errors.pop(0)
        return "result"

    return run_operation


async def test_transient_errors_are_retried():
    operation = create_operation(UnavailableError(), RefusalError(Reason.DISK_FULL, "full"))
    assert await retry_operation(operation) == "result"


async def test_final_refusal_is_raised():
    with pytest.raises(RefusalError):
        await retry_operation(create_operation(RefusalError(Reason.TOO_STALE, "stale")))


async def test_last_error_is_raised_after_timeout():
    with pytest.raises(UnavailableError, match="first"):
        await retry_operation(create_operation(UnavailableError("first")), timeout=0)
