"""Checks promises 1 to 3 on a chain, one version at a time. It trusts nothing that it is given."""

import sqlite3
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from enum import StrEnum

import msgspec

from volary.aggregator.recomputation import list_entries
from volary.protocol.admission import get_rejection_reason
from volary.protocol.attribution import VersionUpdates
from volary.protocol.chain import Manifest, Seal, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.messages import Acknowledgement
from volary.protocol.participation import find_seal_errors
from volary.protocol.roster import Roster
from volary.protocol.update import BufferEntry

_ADMISSION_REASONS = ("stale", "revoked", "enrolment_waiting")
_FULL_BUFFER_RULE_VERSION = 9
"""Under earlier ones, a destroyed payload counted towards K."""


class FindingCode(StrEnum):
    CHAIN_BROKEN = "chain_broken"
    ROSTER_INVALID = "roster_invalid"
    SEAL_INVALID = "seal_invalid"
    DUPLICATE_OUTCOME = "duplicate_outcome"
    DUPLICATE_TRAINER = "duplicate_trainer"
    INADMISSIBLE_MERGE = "inadmissible_merge"
    INVALID_OUTCOME = "invalid_outcome"
    BUFFER_TOO_SMALL = "buffer_too_small"
    WRONG_VERSION = "wrong_version"
    REPORTED_MISMATCH = "reported_mismatch"
    NOT_VERIFIED = "not_verified"
    UNRECOVERABLE = "unrecoverable"
    UNDER_REPLICATED = "under_replicated"
    RECORD_MISSING = "record_missing"
    UPDATE_LOST = "update_lost"


@dataclass(frozen=True)
class Finding:
    code: FindingCode
    version: int | None
    message: str


class CheckerState(msgspec.Struct, frozen=True):
    """What the check of a version needs from the earlier ones, except their update IDs."""

    manifest: bytes
    roster_number: int
    rollback_version: int
    started_ids: frozenset[str]


class ChainChecker:
    """Call `check_version` from version 0, or from the one after `state`, upward, and then `find_duplicates`.

    Update IDs go to a temporary database, so memory stays bounded.
    """

    def __init__(self, state: CheckerState | None = None, acknowledgements: Iterable[Acknowledgement] = ()) -> None:
        self._parent_data = state.manifest if state else b""
        self.head_hash = compute_hash(state.manifest) if state else None
        self._parent = decode_object(state.manifest, Manifest) if state else None
        self._roster_number = state.roster_number if state else 0
        self._rollback_version = state.rollback_version if state else 0
        self._started_ids = set(state.started_ids) if state else set[str]()
        self._acknowledged_ids = {acknowledgement.update_id for acknowledgement in acknowledgements}
        self._acknowledged_outcomes: dict[str, tuple[BufferEntry, int]] = {}
        self._database = sqlite3.connect("")
        self._database.execute("CREATE TABLE outcomes (id TEXT, version INTEGER)")

    def close(self) -> None:
        self._database.close()

    def get_state(self) -> CheckerState:
        return CheckerState(
            self._parent_data, self._roster_number, self._rollback_version, frozenset(self._started_ids)
        )

    def check_version(
        self, encoded: bytes, record: VersionRecord, rosters: Mapping[str, Roster], hidden_ids: Sequence[str] = ()
    ) -> list[Finding]:
        """`record` has the hash that the manifest `encoded` names. `rosters` holds its seal's roster, if authorized.

        `hidden_ids` are the version's updates that were removed from `record`.
        """
        manifest, entries = decode_object(encoded, Manifest), list_entries(record)
        self._index_outcomes(manifest.version, entries, hidden_ids)
        self._started_ids.update([entry.trainer for entry in entries])
        problems = [*self._check_link(manifest, record, rosters), *self._check_bases(manifest, record)]
        if (seal := manifest.seal) is not None:
            if (roster := rosters.get(seal.roster_hash)) is None:
                problems.append((FindingCode.ROSTER_INVALID, f"roster {seal.roster_hash} is not in the roster chain"))
            else:
                problems += [
                    *self._check_seal(seal, roster, record),
                    *_check_record(seal, roster, record, entries, len(hidden_ids)),
                ]
                self._roster_number = roster.number
        self._parent, self._parent_data, self.head_hash = manifest, encoded, compute_hash(encoded)
        return [Finding(code, manifest.version, message) for code, message in problems]

    def check_redacted_version(
        self, encoded: bytes, updates: VersionUpdates, rosters: Mapping[str, Roster]
    ) -> list[Finding]:
        """Like `check_version`. Another bank's update is checked only for a second outcome."""
        record = VersionRecord(updates.merged, updates.rejected)
        visible_ids = Counter(entry.update_id for entry in list_entries(record))
        hidden_ids = Counter(updates.merged_ids + updates.rejected_ids) - visible_ids
        return self.check_version(encoded, record, rosters, list(hidden_ids.elements()))

    def find_duplicates(self) -> list[Finding]:
        """Sorting the IDs once is several times faster than a lookup for each."""
        query = "SELECT id, group_concat(version) FROM outcomes GROUP BY id HAVING count(*) > 1"
        findings = []
        for update_id, versions in self._database.execute(query):
            first, *others = sorted(map(int, versions.split(",")))
            message = f"update {update_id} has an outcome in version {first} too"
            findings += [Finding(FindingCode.DUPLICATE_OUTCOME, version, message) for version in others]
        return findings

    def find_outcome_version(self, acknowledgement: Acknowledgement) -> int | None:
        """Return the checked version that lists one of the constructor's `acknowledgements` with its trainer and base
        version. For a hidden update, only the ID is compared."""
        entry, version = self._acknowledged_outcomes.get(update_id := acknowledgement.update_id, (None, None))
        expected_entry = BufferEntry(update_id, acknowledgement.trainer, acknowledgement.base_version)
        return version if entry in (expected_entry, BufferEntry(update_id, "", 0)) else None

    def _check_link(
        self, manifest: Manifest, record: VersionRecord, rosters: Mapping[str, Roster]
    ) -> Iterator[tuple[FindingCode, str]]:
        parent, seal = self._parent, manifest.seal
        expected_version = 0 if parent is None else parent.version + 1
        if seal and seal.rollback and seal.roster_hash in rosters:
            expected_version = max(expected_version, rosters[seal.roster_hash].epoch_number)
        if (manifest.version, manifest.parent) != (expected_version, self.head_hash):
            yield FindingCode.CHAIN_BROKEN, f"expected version {expected_version} with parent {self.head_hash}"
        if parent is None:
            if seal is not None or record.merged or record.rejected:
                yield FindingCode.CHAIN_BROKEN, "the first version has a seal or lists updates"
            return
        if manifest.genesis_hash != parent.genesis_hash:
            yield FindingCode.CHAIN_BROKEN, "genesis_hash differs from the parent's"
        if seal is None or seal.version != manifest.version or manifest.delta_hash is None:
            yield FindingCode.SEAL_INVALID, "the seal or the delta is missing, or the seal names another version"

    def _check_bases(self, manifest: Manifest, record: VersionRecord) -> Iterator[tuple[FindingCode, str]]:
        if manifest.rollback:
            self._rollback_version = manifest.version
        for update in record.merged:
            if update.base_version < self._rollback_version:
                message = f"update {update.update_id} began before the rollback in version {self._rollback_version}"
                yield FindingCode.INADMISSIBLE_MERGE, message

    def _check_seal(self, seal: Seal, roster: Roster, record: VersionRecord) -> Iterator[tuple[FindingCode, str]]:
        if roster.number < self._roster_number:
            yield FindingCode.ROSTER_INVALID, f"roster {roster.number} is used after roster {self._roster_number}"
        # Only a seal that can merge must cover the trainers of its own buffer.
        for message in find_seal_errors(seal, roster, self._started_ids if record.merged else ()):
            yield FindingCode.SEAL_INVALID, message

    def _index_outcomes(self, version: int, entries: list[BufferEntry], hidden_ids: Sequence[str]) -> None:
        update_ids = [*[entry.update_id for entry in entries], *hidden_ids]
        self._database.execute(
            "INSERT INTO outcomes SELECT value, ? FROM json_each(?)",
            (version, msgspec.json.encode(update_ids).decode()),
        )
        if acknowledged_ids := self._acknowledged_ids.intersection(update_ids):
            visible = {entry.update_id: entry for entry in entries if entry.update_id in acknowledged_ids}
            for update_id in acknowledged_ids:
                entry = visible.get(update_id, BufferEntry(update_id, "", 0))
                self._acknowledged_outcomes.setdefault(update_id, (entry, version))


def _check_record(
    seal: Seal, roster: Roster, record: VersionRecord, entries: list[BufferEntry], hidden_count: int
) -> Iterator[tuple[FindingCode, str]]:
    for trainer, count in Counter(entry.trainer for entry in entries).items():
        if count > 1:
            yield FindingCode.DUPLICATE_TRAINER, f"trainer {trainer} has {count} updates in one version"
    conditions = seal.version - 1, roster.parameters.max_staleness, roster, seal.waiting_enrolments
    reasons = {entry.update_id: get_rejection_reason(entry, *conditions) for entry in entries}
    for merged in record.merged:
        if reason := reasons[merged.update_id]:
            yield FindingCode.INADMISSIBLE_MERGE, f"update {merged.update_id} is merged although it is {reason}"
        if not 0 < merged.weight <= 1:
            yield FindingCode.INVALID_OUTCOME, f"update {merged.update_id} is merged with weight {merged.weight}"
    for rejected in record.rejected:
        is_false_reason = rejected.reason in _ADMISSION_REASONS and rejected.reason != reasons[rejected.update_id]
        if not rejected.reason or is_false_reason:
            yield FindingCode.INVALID_OUTCOME, f"update {rejected.update_id} has false reason {rejected.reason!r}"
    admissible_count = hidden_count + sum(reason is None for reason in reasons.values())
    if seal.rule_version >= _FULL_BUFFER_RULE_VERSION:
        admissible_count -= sum(reasons.get(update_id, "") is None for update_id in set(seal.unavailable_ids))
    if record.merged and admissible_count < seal.buffer_size:
        yield FindingCode.BUFFER_TOO_SMALL, f"the buffer has {admissible_count} updates, K is {seal.buffer_size}"
