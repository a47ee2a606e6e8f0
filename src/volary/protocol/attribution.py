"""Who may learn which trainer sent an update.

Invariant: a trainer or observer learns of another bank's update only its ID, its version and whether it was merged.
Weight, base version, rejection reason and position would each link the updates of one trainer (journal/attribution.md).
"""

from dataclasses import dataclass

import msgspec

from volary.protocol.chain import MergedUpdate, RejectedUpdate, VersionRecord
from volary.protocol.encoding import Buffer, decode_object
from volary.protocol.messages import Outcome
from volary.protocol.roster import Role, get_bank

OPERATOR_ROLES = frozenset({Role.ADMIN, Role.REPLICA, Role.AGGREGATOR})

_PUBLIC_OBJECT_KEYS = frozenset({"record_hash", "tensor_shapes", "signature"})
"""One key each of a manifest, the genesis and a signed roster."""


class VersionUpdates(msgspec.Struct, frozen=True):
    """What one member may see of a version's record."""

    merged_ids: list[str]
    """Of every bank, in ascending order; likewise `rejected_ids`."""
    rejected_ids: list[str]
    merged: tuple[MergedUpdate, ...]
    """Those that the member may attribute; likewise `rejected`."""
    rejected: tuple[RejectedUpdate, ...]


@dataclass(frozen=True)
class AttributionScope:
    bank: str | None = None
    """None: every bank."""

    def includes_trainer(self, trainer: str) -> bool:
        return self.bank is None or self.bank == get_bank(trainer)

    def redact_outcome(self, outcome: Outcome) -> Outcome:
        if outcome.trainer is None or self.includes_trainer(outcome.trainer):
            return outcome
        return Outcome(outcome.update_id, outcome.state, version=outcome.version)

    def redact_record(self, record: VersionRecord) -> VersionUpdates:
        return VersionUpdates(
            merged_ids=sorted(update.update_id for update in record.merged),
            rejected_ids=sorted(update.update_id for update in record.rejected),
            merged=tuple(update for update in record.merged if self.includes_trainer(update.trainer)),
            rejected=tuple(update for update in record.rejected if self.includes_trainer(update.trainer)),
        )


def get_attribution_scope(member_id: str, role: Role) -> AttributionScope:
    return AttributionScope(None if role in OPERATOR_ROLES else get_bank(member_id))


def is_public_chain_blob(data: Buffer) -> bool:
    """A record is not public: it names trainers, and its rule state shows whose history the version changed."""
    return not _PUBLIC_OBJECT_KEYS.isdisjoint(decode_object(data, dict[str, msgspec.Raw]))
