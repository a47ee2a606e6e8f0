"""HTTP transport to the JSON gateway of one etcd member.

The gateway writes 64-bit integers as strings, omits default values, and ignores unknown request fields.
"""

import asyncio
import contextlib
import sys
from collections.abc import Callable
from typing import TypeVar

import msgspec

from volary.client.connection_pool import ConnectionPool
from volary.client.http_response import ResponseParser
from volary.configuration import Credentials
from volary.identity.certificates import REPLICA_DNS_NAME
from volary.identity.tls import create_client_context
from volary.protocol.errors import Reason, RefusalError, UnavailableError, VolaryError

REQUEST_TIMEOUT = 5.0
"""Bounds a request that no leader change interrupts. It is not the failover time: see `abort_requests`."""

T = TypeVar("T")

_REQUIRE_LEADER = {"Grpc-Metadata-hasleader": "true"}
_BARRIER_REQUEST = {"failure": [{"request_delete_range": {"key": b"\0"}}]}
"""The branch never runs, but makes the request a write. Unlike a put, it is accepted under a NOSPACE alarm."""
_INVALID_ARGUMENT, _OUT_OF_RANGE, _UNIMPLEMENTED = 3, 11, 12
"""gRPC status codes."""


class RevisionRangeError(RefusalError):
    """The requested revision is compacted, or not yet written."""


class _ErrorResponse(msgspec.Struct):
    code: int
    message: str = ""


def _decode_error(path: str, status: int, body: bytes) -> VolaryError:
    """The other codes depend on etcd's state, such as its leader, members, load or free space, so a retry may help."""
    with contextlib.suppress(msgspec.DecodeError):
        error = msgspec.json.decode(body, type=_ErrorResponse)
        message = f"etcd {path}: gRPC code {error.code}: {error.message}"
        if error.code == _OUT_OF_RANGE:
            return RevisionRangeError(Reason.NOT_RETAINED, message)
        if error.code in (_INVALID_ARGUMENT, _UNIMPLEMENTED):
            return RefusalError(Reason.BAD_REQUEST, message)
        return UnavailableError(message)
    return UnavailableError(f"etcd {path}: HTTP {status}: {body[:300].decode(errors='replace')}")


class Header(msgspec.Struct, frozen=True):
    revision: int = 0
    member_id: int = 0


class KeyValue(msgspec.Struct, gc=False):
    key: bytes = b""
    mod_revision: int = 0
    value: bytes = b""


class Response(msgspec.Struct, frozen=True):
    header: Header = Header()


class EtcdGateway:
    def __init__(self, url: str, credentials: Credentials) -> None:
        self._url = url
        self._credentials = credentials
        self._pool: ConnectionPool | None = None
        self._leader_timeouts: set[asyncio.Timeout] = set()
        self.may_use_response: Callable[[], bool] = lambda: True
        """Is called before each response is used, as `LogMark` requires."""

    def open(self) -> None:
        """Load the credentials and allow requests, until `close`."""
        self._pool = ConnectionPool(create_client_context(self._credentials), REPLICA_DNS_NAME)

    async def close(self) -> None:
        pool, self._pool = self._pool, None
        self.abort_requests()
        if pool is not None:
            await pool.aclose()

    def abort_requests(self) -> None:
        """Fail the requests that wait for a leader. etcd holds one that it forwarded to a lost leader for 7 s."""
        while self._leader_timeouts:
            timeout = self._leader_timeouts.pop()
            if not timeout.expired():
                timeout.reschedule(0)

    async def call(
        self,
        path: str,
        request: object,
        response_type: type[T],
        *,
        timeout_seconds: float = REQUEST_TIMEOUT,
        requires_leader: bool = True,
    ) -> T:
        """POST `request` to `/v3/<path>`. Raise RefusalError if no retry can succeed, else UnavailableError."""
        await self.send_request(
            path, request, response := ResponseParser(sys.maxsize), timeout_seconds, requires_leader
        )
        if response.status != 200:
            raise _decode_error(path, response.status, response.get_body())
        self.check_response()
        return msgspec.json.decode(response.get_body(), type=response_type, strict=False)

    def check_response(self) -> None:
        if not self.may_use_response():
            raise UnavailableError("etcd is not running")

    async def send_request(
        self, path: str, request: object, response: ResponseParser, timeout_seconds: float, requires_leader: bool = True
    ) -> None:
        """Return once `response` is complete, whatever its status."""
        if self._pool is None:
            raise UnavailableError("etcd is not running")
        timeout = asyncio.timeout(timeout_seconds)
        headers = _REQUIRE_LEADER if requires_leader else {}
        try:
            async with timeout:
                if requires_leader:
                    self._leader_timeouts.add(timeout)
                connection = await self._pool.acquire_connection(self._url)
                await connection.send_request("POST", f"/v3/{path}", headers, msgspec.json.encode(request), response)
        except TimeoutError as error:
            raise UnavailableError(f"etcd {path}: timeout or leader change") from error
        except OSError as error:
            raise UnavailableError(f"etcd {path}: {error}") from error
        finally:
            self._leader_timeouts.discard(timeout)

    async def commit_barrier(self) -> int:
        """Append an entry to the replicated log, wait until this member has applied it, and return the revision."""
        return (await self.commit_barrier_with_header()).revision

    async def commit_barrier_with_header(self) -> Header:
        return (await self.call("kv/txn", _BARRIER_REQUEST, Response)).header
