"""What became of an update."""

from volary.protocol.messages import Outcome, UpdateState
from volary.store.chain.index import ChainIndex
from volary.store.ledger.transactions import Ledger
from volary.store.ledger.view import InboxEntry


class Outcomes:
    def __init__(self, ledger: Ledger, chain: ChainIndex) -> None:
        self._ledger = ledger
        self._chain = chain
        self.missing_since: dict[str, float] = {}
        """Pending updates whose payload no reachable replica holds, with the monotonic time of the finding."""

    def get_cached_outcome(self, update_id: str) -> Outcome:
        """Answer from what this replica has seen. `unknown` and `pending` may be out of date."""
        return self._describe(update_id, self._ledger.view.pending.get(update_id))

    async def find_outcome(self, update_id: str) -> Outcome:
        """Answer as of a moment during the call."""
        if outcome := self._chain.get_outcome(update_id):
            return outcome
        await self._ledger.refresh()
        return await self._find_in_view(update_id)

    async def is_saved(self, update_id: str) -> bool:
        """Answer as of the ledger's current view."""
        return (await self._find_in_view(update_id)).state is not UpdateState.UNKNOWN

    async def _find_in_view(self, update_id: str) -> Outcome:
        # The inbox is read first: an entry that leaves it during the catch-up must not be missed in both.
        entry = self._ledger.view.pending.get(update_id)
        await self._chain.catch_up()
        return self._describe(update_id, entry)

    def _describe(self, update_id: str, entry: InboxEntry | None) -> Outcome:
        if outcome := self._chain.get_outcome(update_id):
            return outcome
        if entry is None:
            return Outcome(update_id, UpdateState.UNKNOWN)
        is_missing = update_id in self.missing_since
        return Outcome(update_id, UpdateState.PENDING, entry.update.trainer, is_payload_missing=is_missing)
