"""The declaration of an endpoint. `volary.store.server.endpoints` gives each group of handlers its services."""

from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass
from typing import Protocol

from aiohttp import web

from volary.identity.certificates import Identity
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.roster import Role

ANY_ROLE = frozenset(Role)
SERVER_ROLES = frozenset({Role.REPLICA, Role.STORAGE})
"""Their requests are not metered."""


@dataclass(frozen=True)
class Route:
    method: str
    path: str
    handler: Callable[[web.Request, Identity], Awaitable[web.StreamResponse]]
    """Receives the request and its authenticated caller."""
    roles: Collection[Role]
    requires_ready: bool = True
    """False: also served while the replica catches up or has no quorum."""
    is_write: bool = False
    """True: refused while the store is halted, even if it would change nothing."""


class RouteGroup(Protocol):
    def list_routes(self) -> list[Route]: ...


def check_role(request: web.Request, caller: Identity, roles: Collection[Role]) -> None:
    if caller.role not in roles:
        raise RefusalError(Reason.ROLE_FORBIDDEN, f"role {caller.role} may not call {request.method} on this path")
