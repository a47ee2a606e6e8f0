"""The ledger with which an epoch starts."""

from collections.abc import Sequence

from msgspec.structs import replace

from volary.evaluation.rollbacks import remove_lost_versions
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.roster import Roster
from volary.protocol.version_ranges import collect_ranges, merge_ranges
from volary.store.ledger.view import (
    CONTROL_KEY,
    EVALUATION_KEY,
    HEAD_KEY,
    INBOX_PREFIX,
    LOSSES_KEY,
    LOST_RECORDS_KEY,
    PINS_KEY,
    ROSTER_KEY,
    RULE_VERSION_KEY,
    SEAL_KEY,
    UNPINS_KEY,
    VERIFICATION_PREFIX,
    Control,
    LedgerHead,
    LedgerView,
    Loss,
    encode_versioned,
)
from volary.store.metadata.interface import Entry, ReadResult
from volary.store.recovery.history import History

_REVISION = 1


def is_initial_ledger(ledger: LedgerView) -> bool:
    """Return whether `ledger` still has the head of `create_initial_ledger`. Starting the epoch writes it again."""
    entries = ledger.get_content().entries
    is_first_version = ledger.head.version == ledger.control.epoch > 0 and ledger.seal.rollback
    return bool(is_first_version) and any(item.key == HEAD_KEY and item.revision == _REVISION for item in entries)


def create_initial_ledger(history: History, manifest_data: bytes, roster: Roster, pins: Sequence[int]) -> ReadResult:
    """`manifest_data` is the epoch's first version. Every inbox entry is consumed, and keeps its sequence number."""
    manifest, view = decode_object(manifest_data, Manifest), history.ledger
    assert manifest.seal is not None and manifest.rollback is not None
    rollbacks = history.rollbacks | {manifest.version: manifest.rollback.version}
    *earlier_ranges, gap = merge_ranges([*history.lost_versions, (history.head_version + 1, manifest.version - 1)])
    candidates = {candidate.version for candidate in view.evaluation.candidates}
    values = {
        HEAD_KEY: encode_versioned(LedgerHead(manifest.version, compute_hash(manifest_data), _REVISION)),
        SEAL_KEY: encode_versioned(replace(manifest.seal, cut=_REVISION)),
        ROSTER_KEY: encode_object(manifest.seal.roster_hash),
        CONTROL_KEY: encode_object(Control(roster.epoch_number, rollback_pairs=tuple(rollbacks.items()))),
        LOSSES_KEY: encode_object([Loss(view.control.epoch, *gap, earlier_ranges=tuple(earlier_ranges))]),
        PINS_KEY: encode_object(sorted(pins)),
        UNPINS_KEY: encode_object(view.unpin_counts),
        EVALUATION_KEY: encode_object(
            remove_lost_versions(view.evaluation, collect_ranges(candidates - history.complete_versions))
        ),
        RULE_VERSION_KEY: encode_object(manifest.seal.rule_version),
    }
    if history.lost_records:
        values[LOST_RECORDS_KEY] = encode_object(sorted(set(history.lost_records.values())))
    values |= {entry.key: entry.value for entry in view.get_content().entries if entry.key.startswith(INBOX_PREFIX)}
    values |= {
        VERIFICATION_PREFIX + member_id: encode_object(report)
        for member_id, report in view.verification_reports.items()
        if member_id in roster.members
    }
    return ReadResult(_REVISION, [Entry(key, value, _REVISION) for key, value in values.items()])
