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
        """Answer from what this replica has seen. `unknown` and `pending` may be out of date, or `unknown` archived."""
        return self._describe(update_id, self._ledger.view.pending.get(update_id))

    def find_pending_outcome(self, update_id: str) -> Outcome | None:
        """A hint from the inbox alone, to which a faulty replica can add an update that has an outcome."""
        entry = self._ledger.view.pending.get(update_id)
        return None if entry is None else self._describe_pending(entry)

    async def find_outcome(self, update_id: str, min_version: int = 0) -> Outcome:
        """Answer as of a moment during the call. An archived outcome before `min_version` may be `unknown`."""
        if outcome := self._chain.get_outcome(update_id):
            return outcome
        await self._ledger.refresh()
        return await self.search_archive(await self._find_in_view(update_id), min_version)

    async def is_saved(self, update_id: str, base_version: int | None = None) -> bool:
        """Answer as of the ledger's current view. Without `base_version`, an archived outcome does not count."""
        outcome = await self._find_in_view(update_id)
        if base_version is not None:
            outcome = await self.search_archive(outcome, base_version + 1)
        return outcome.state is not UpdateState.UNKNOWN

    async def search_archive(self, outcome: Outcome, min_version: int) -> Outcome:
        """Replace an `unknown` outcome by the archived one. Raise UnavailableError if the archive cannot tell."""
        if outcome.state is not UpdateState.UNKNOWN:
            return outcome
        return await self._chain.find_archived_outcome(outcome.update_id, min_version) or outcome

    async def _find_in_view(self, update_id: str) -> Outcome:
        # The inbox is read first: an entry that leaves it during the catch-up must not be missed in both.
        entry = self._ledger.view.pending.get(update_id)
        await self._chain.catch_up()
        return self._describe(update_id, entry)

    def _describe(self, update_id: str, entry: InboxEntry | None) -> Outcome:
        if outcome := self._chain.get_outcome(update_id):
            return outcome
        return Outcome(update_id, UpdateState.UNKNOWN) if entry is None else self._describe_pending(entry)

    def _describe_pending(self, entry: InboxEntry) -> Outcome:
        is_missing = entry.update.update_id in self.missing_since
        return Outcome(entry.update.update_id, UpdateState.PENDING, entry.update.trainer, is_payload_missing=is_missing)
