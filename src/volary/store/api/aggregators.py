"""The endpoints that only remote aggregators call."""

from dataclasses import dataclass

from aiohttp import web

from volary.identity.certificates import Identity
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.messages import (
    Proposal,
)
from volary.protocol.roster import Role
from volary.store.api.messages import (
    create_empty_response,
    create_json_response,
    read_message,
)
from volary.store.api.routes import Route
from volary.store.commit.committer import Committer
from volary.store.ledger.transactions import Ledger


@dataclass(kw_only=True)
class AggregatorApi:
    ledger: Ledger
    committer: Committer

    def list_routes(self) -> list[Route]:
        return [
            Route("POST", "/v1/seal", self._seal_buffer, [Role.AGGREGATOR], is_write=True),
            Route("POST", "/v1/proposals", self._check_proposal, [Role.AGGREGATOR], is_write=True),
        ]

    async def _seal_buffer(self, request: web.Request, caller: Identity) -> web.Response:
        await self.ledger.refresh(barrier=False)
        buffer = await self.committer.seal_buffer()
        if buffer is None:
            view = self.ledger.view
            message = f"{view.count_mergeable_updates()} of {view.parameters.buffer_size} updates are pending"
            raise RefusalError(Reason.BUFFER_NOT_FULL, message)
        return create_json_response(buffer)

    async def _check_proposal(self, request: web.Request, caller: Identity) -> web.Response:
        await self.committer.check_proposal(caller.member_id, await read_message(request, Proposal))
        return create_empty_response()
