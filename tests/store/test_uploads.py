import asyncio

import pytest

from volary.protocol.errors import Reason, RefusalError
from volary.store.submit.uploads import RateLimiter, Uploads


class Body(asyncio.Queue):
    def __init__(self, *chunks):
        super().__init__()
        for chunk in chunks:
            self.put_nowait(chunk)

    async def readany(self):
        if isinstance(chunk := await self.get(), Exception):
            raise chunk
        return chunk


async def get_refusal(awaitable):
    with pytest.raises(RefusalError) as caught:
        await awaitable
    return caught.value.reason, caught.value.expected


@pytest.mark.parametrize("offset", [2, 3])
async def test_interrupted_upload_resumes(offset):
    uploads = Uploads()
    interrupted = uploads.receive_payload("t", "id", 0, 6, Body(b"abc", ConnectionResetError()))
    assert await get_refusal(interrupted) == (Reason.UPLOAD_INTERRUPTED, None)
    assert await get_refusal(uploads.receive_payload("t", "id", 6, 6, Body(b""))) == (Reason.OFFSET_MISMATCH, 3)
    assert await uploads.receive_payload("t", "id", offset, 6, Body(b"abcdef"[offset:], b"")) == b"abcdef"
    assert uploads.get_offset("t", "id") == 0


async def test_late_bytes_of_a_replaced_request_are_ignored():
    uploads, old_body, new_body = Uploads(), Body(b"abc"), Body(b"d")
    old_request = asyncio.create_task(uploads.receive_payload("t", "id", 0, 6, old_body))
    await asyncio.sleep(0)
    new_request = asyncio.create_task(uploads.receive_payload("t", "id", 3, 6, new_body))
    await asyncio.sleep(0)
    old_body.put_nowait(b"de")
    assert await get_refusal(old_request) == (Reason.UPLOAD_INTERRUPTED, None)
    new_body.put_nowait(b"ef")
    new_body.put_nowait(b"")
    assert await new_request == b"abcdef"


async def test_body_longer_than_declared_is_refused():
    assert await get_refusal(Uploads().receive_payload("t", "id", 0, 2, Body(b"abc"))) == (
        Reason.PAYLOAD_TOO_LARGE,
        None,
    )


def test_rate_limit_is_per_trainer():
    limiter = RateLimiter("submits")
    limiter.check_rate("flooder", 0.01)
    with pytest.raises(RefusalError) as caught:
        limiter.check_rate("flooder", 0.01)
    assert caught.value.reason is Reason.RATE_LIMITED
    limiter.check_rate("honest", 0.01)
