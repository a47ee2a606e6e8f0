"""Prepares a roster change that adds a member ID which was revoked before.

Invariant: when an ID enters the roster, the ledger holds no pending update and no valid report under that ID.
"""

import time
from collections.abc import Set
from dataclasses import dataclass

from volary.identity.roster import validate_roster_change
from volary.identity.signatures import Verifier
from volary.protocol.errors import RefusalError, UnavailableError
from volary.protocol.roster import Signed
from volary.store.commit.committer import Committer
from volary.store.ledger.transactions import Ledger

REJECTION_TIMEOUT = 4.0
"""Below the time for which a client waits. It then repeats the request."""
_POLL_INTERVAL = 0.1


@dataclass(frozen=True)
class Readmissions:
    ledger: Ledger
    committer: Committer
    verifier: Verifier

    async def prepare_roster_change(self, signed: Signed) -> None:
        """An ID outside the roster cannot write, so the invariant then holds for as long as `signed` is acceptable."""
        view = await self.ledger.refresh()
        parent_hash = view.roster_hash
        try:
            roster = validate_roster_change(view.roster, parent_hash, signed, self.verifier)
        except RefusalError:
            return  # The roster change itself tells a retry from an invalid roster.
        added_ids, deadline = roster.members.keys() - view.roster.members.keys(), time.monotonic() + REJECTION_TIMEOUT
        while (view := self.ledger.view).roster_hash == parent_hash:
            if report_ids := added_ids & view.verification_reports.keys():
                await self.ledger.withdraw_verification_report(min(report_ids))
            elif pending_ids := added_ids & {entry.update.trainer for entry in view.pending.values()}:
                await self._reject_updates(pending_ids, deadline)
            else:
                return

    async def _reject_updates(self, trainer_ids: Set[str], deadline: float) -> None:
        message = f"{', '.join(sorted(trainer_ids))} can be added once a version has rejected the revoked key's update"
        if time.monotonic() >= deadline:
            raise UnavailableError(message)
        await self.committer.seal_buffer(must_reject_revoked=True)
        await self.ledger.changed.wait(_POLL_INTERVAL)
