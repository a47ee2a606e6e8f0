"""The endpoints for admins' changes.

Invariant: a change is confirmed only after a majority of the roster's replicas has read it. etcd's own quorum is
smaller while members are removed or rejoin.
"""

import functools
import secrets
from dataclasses import dataclass

import msgspec
from aiohttp import web

from volary.identity.certificates import Identity
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.messages import QuorumQuery, RollbackRequest
from volary.protocol.roster import Role, Signed
from volary.protocol.statements import PinsStatement
from volary.store.api.messages import (
    BODY_TIMEOUT_SECONDS,
    MAX_MESSAGE_BYTES,
    MAX_ROSTER_BYTES,
    VersionPath,
    create_empty_response,
    create_json_response,
    parse_fields,
    read_message,
)
from volary.store.api.request_limits import RequestLimits
from volary.store.api.routes import ANY_ROLE, Route
from volary.store.commit.readmissions import Readmissions
from volary.store.commit.rollbacks import Rollbacks
from volary.store.commit.roster_changes import RosterChanges
from volary.store.ledger.transactions import Ledger
from volary.store.quorum.certifier import Certifier, retry_if_refuted
from volary.store.recovery.lost_revocations import LostRosterReceiver
from volary.store.retention.archive import Archive


class _RosterQuery(msgspec.Struct):
    allows_update_loss: bool = False


async def _read_pin_list(request: web.Request) -> Signed | None:
    return await read_message(request, Signed) if request.content_length else None


@dataclass(kw_only=True)
class AdministrationApi:
    member_id: str
    certifier: Certifier
    ledger: Ledger
    readmissions: Readmissions
    roster_changes: RosterChanges
    lost_rosters: LostRosterReceiver
    archive: Archive
    rollbacks: Rollbacks

    def list_routes(self) -> list[Route]:
        limits = RequestLimits(
            max_bytes_per_caller=MAX_ROSTER_BYTES, min_request_bytes=MAX_MESSAGE_BYTES, timeout=2 * BODY_TIMEOUT_SECONDS
        )
        put_roster, put_lost_roster = (
            functools.partial(limits.handle_request, handler, MAX_ROSTER_BYTES)
            for handler in (self._put_roster, self._put_lost_roster)
        )
        return [
            Route("PUT", "/v1/roster", put_roster, [Role.ADMIN], is_write=True),
            Route("PUT", "/v1/lost-rosters", put_lost_roster, ANY_ROLE, is_write=True),
            Route("GET", "/v1/pins", self._get_pin_list, [Role.ADMIN]),
            Route("PUT", "/v1/pins/{version}", self._pin_version, [Role.ADMIN], is_write=True),
            Route("DELETE", "/v1/pins/{version}", self._unpin_version, [Role.ADMIN], is_write=True),
            Route("POST", "/v1/rollbacks", self._seal_rollback, [Role.ADMIN], is_write=True),
        ]

    async def _confirm_change(self) -> None:
        await self.certifier.certify_state(self.ledger, secrets.token_hex(16))

    async def _put_roster(self, request: web.Request, caller: Identity) -> web.Response:
        signed = await read_message(request, Signed, MAX_ROSTER_BYTES)
        query = parse_fields(request.query, _RosterQuery)
        await self.readmissions.prepare_roster_change(signed)
        await self.roster_changes.change_roster(signed, query.allows_update_loss)
        # The second of two replicas may not have started, and no peer answers a replica that the roster has dropped.
        replicas = self.ledger.view.roster.select_members(Role.REPLICA)
        if len(replicas) > 2 and self.member_id in replicas:
            await self._confirm_change()
        return create_empty_response()

    async def _put_lost_roster(self, request: web.Request, caller: Identity) -> web.Response:
        await self.lost_rosters.receive_roster(await read_message(request, Signed, MAX_ROSTER_BYTES))
        return create_empty_response()

    async def _get_pin_list(self, request: web.Request, caller: Identity) -> web.Response:
        nonce = parse_fields(request.query, QuorumQuery).nonce

        async def certify_current_list() -> Signed:
            view = await self.ledger.refresh(barrier=False)
            if (pin_list := self.ledger.pin_list) is None:
                raise RefusalError(Reason.NOT_FOUND, "the pins need no signature before the upgrade is complete")
            return await self.certifier.certify(PinsStatement(view.control.epoch, nonce, pin_list))

        return create_json_response(await retry_if_refuted(certify_current_list))

    async def _pin_version(self, request: web.Request, caller: Identity) -> web.Response:
        version = parse_fields(request.match_info, VersionPath).version
        (await self.ledger.refresh()).check_not_lost(version)
        await self.archive.pin_version(version, await _read_pin_list(request))
        await self._confirm_change()
        return create_empty_response()

    async def _unpin_version(self, request: web.Request, caller: Identity) -> web.Response:
        version = parse_fields(request.match_info, VersionPath).version
        await self.archive.unpin_version(version, await _read_pin_list(request))
        await self._confirm_change()
        return create_empty_response()

    async def _seal_rollback(self, request: web.Request, caller: Identity) -> web.Response:
        message = await read_message(request, RollbackRequest)
        version = await self.rollbacks.seal_rollback(message, caller.member_id)
        await self._confirm_change()
        return create_json_response(version)
