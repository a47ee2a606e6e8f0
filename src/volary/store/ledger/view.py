"""The ledger's keys and values, and a replica's copy of them.

Invariant: a view equals the metadata store at one revision. It may be old, never mixed.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import TypeVar

import msgspec

from volary.evaluation.rollbacks import apply_rollbacks, remove_lost_versions
from volary.evaluation.state import EvaluationState, decode_state
from volary.protocol.admission import get_rejection_reason
from volary.protocol.chain import Seal
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.messages import Head, SealedBuffer
from volary.protocol.participation import Participation, select_participation
from volary.protocol.roster import Parameters, Roster, Signed
from volary.protocol.update import BufferEntry, UpdateHeader, compute_update_id
from volary.protocol.version_ranges import VersionRanges, merge_ranges
from volary.store.metadata.interface import Entry, ReadResult, RevisionEquals, ValueCompare

KEY_PREFIX = "volary/1/"
HEAD_KEY = KEY_PREFIX + "head"
SEAL_KEY = KEY_PREFIX + "seal"
ROSTER_KEY = KEY_PREFIX + "roster"
VOTER_REMOVAL_KEY = KEY_PREFIX + "voter_removal"
CONTROL_KEY = KEY_PREFIX + "control"
LOSSES_KEY = KEY_PREFIX + "losses"
LOST_REVOCATIONS_KEY = KEY_PREFIX + "lost_revocations"
LOST_RECORDS_KEY = KEY_PREFIX + "lost_records"
PINS_KEY = KEY_PREFIX + "pins"
UNPINS_KEY = KEY_PREFIX + "unpins"
PIN_LIST_KEY = KEY_PREFIX + "pin_list"
"""An `AdminProof`. Both are written only together with PINS_KEY."""
ROLLBACK_PREFIX = KEY_PREFIX + "rollback/"
"""By the rollback's own version: its `AdminProof`, written together with CONTROL_KEY."""
EVALUATION_KEY = KEY_PREFIX + "evaluation"
EVALUATION_CERTIFICATE_KEY = EVALUATION_KEY + "_certificate"
"""Written only together with EVALUATION_KEY."""
RULE_VERSION_KEY = KEY_PREFIX + "rule_version"
INBOX_PREFIX = KEY_PREFIX + "inbox/"
VERIFICATION_PREFIX = KEY_PREFIX + "verification/"
WITHDRAWAL_PREFIX = KEY_PREFIX + "withdrawal/"
"""By member ID. A verification report with an earlier revision is that of a revoked member."""

CUT_AT_OWN_REVISION = -1
"""A new seal cannot contain the revision that its transaction will receive."""

_VERSION_SIZE = 8

T = TypeVar("T")


class StepCertificate(msgspec.Struct, frozen=True):
    statement: Signed
    """A `StepStatement`, signed by the quorum of the roster `roster_hash`."""
    roster_hash: str


class LedgerHead(msgspec.Struct, frozen=True):
    version: int
    hash: str
    cut: int
    certificate: StepCertificate | msgspec.UnsetType = msgspec.UNSET


class VoterRemoval(msgspec.Struct, frozen=True):
    """The replicas whose revocation has begun while the roster is `roster_hash`."""

    roster_hash: str = ""
    member_ids: tuple[str, ...] = ()


class Control(msgspec.Struct, frozen=True):
    epoch: int = 0
    is_halted: bool = False
    min_version: int = 0
    """A client has proven that a lost history used the number below this one."""
    rollback_pairs: tuple[tuple[int, int], ...] = ()

    @property
    def rollbacks(self) -> dict[int, int]:
        """The version that each sealed rollback restores, by the rollback's own version."""
        return dict(self.rollback_pairs)

    def get_rollback_version(self, max_version: int) -> int:
        """Return the newest rollback up to `max_version`, or 0."""
        return max((version for version in self.rollbacks if version <= max_version), default=0)


class Loss(msgspec.Struct, frozen=True):
    """Numbers that name no model. A restore or a halt writes the only one. Release 0.7.0 wrote one per recovery."""

    epoch: int
    first_version: int
    last_version: int
    earlier_ranges: VersionRanges = ()


class LostRevocations(msgspec.Struct, frozen=True):
    """Certificates that the rosters `roster_hashes` had revoked before a restore lost them."""

    roster_hashes: tuple[str, ...] = ()
    fingerprints: frozenset[str] = frozenset()


class InboxValue(msgspec.Struct, frozen=True, array_like=True):
    update_id: str
    sequence: int
    base_version: int
    header: UpdateHeader | None = None
    """It proves that `base_version` belongs to `update_id`. Release 0.7.0 neither writes nor reads it."""


class InboxEntry(msgspec.Struct, frozen=True):
    update: BufferEntry
    sequence: int
    revision: int
    header: UpdateHeader | None = None
    """None unless it has the ID and the base version of `update`."""


def encode_versioned(value: LedgerHead | Seal) -> bytes:
    """Prefix the version in big-endian order, so that a bytewise comparison inside a transaction compares it."""
    return _encode_version(value.version) + encode_object(value)


def require_version_at_least(key: str, version: int) -> ValueCompare:
    return ValueCompare(key, ">", _encode_version(version))


def require_version_at_most(key: str, version: int) -> ValueCompare:
    return ValueCompare(key, "<", _encode_version(version + 1))


def _encode_version(version: int) -> bytes:
    return version.to_bytes(_VERSION_SIZE, "big")


def _decode_versioned(entry: Entry, value_type: type[T]) -> T:
    return decode_object(entry.value[_VERSION_SIZE:], value_type)


def decode_head(entry: Entry) -> LedgerHead:
    return _decode_versioned(entry, LedgerHead)


def decode_inbox_entry(entry: Entry) -> InboxEntry:
    value = decode_object(entry.value, InboxValue)
    update = BufferEntry(value.update_id, entry.key.removeprefix(INBOX_PREFIX), value.base_version)
    header = value.header
    if header and (compute_update_id(header), header.base_version) != (value.update_id, value.base_version):
        header = None
    return InboxEntry(update, value.sequence, entry.revision, header)


class LedgerView:
    """Before the first revision is applied, `head.version` is -1 and only `revision` is meaningful."""

    roster: Roster
    roster_hash: str
    participation: Participation
    """Of the next seal."""
    seal: Seal
    """The newest seal: of version `head.version + 1` while a step is in progress, otherwise of the head."""

    def __init__(self, unreachable_ids: Collection[str] = ()) -> None:
        self.unreachable_ids = unreachable_ids
        self.revision = 0
        self.head = LedgerHead(-1, "", 0)
        self.control = self._saved_control = Control()
        self.voter_removal = VoterRemoval()
        self.lost_revocations = LostRevocations()
        self.lost_records: frozenset[str] = frozenset()
        """The hashes of the records without which an admin has restored the store."""
        self.losses: tuple[Loss, ...] = ()
        """In ascending order of epoch."""
        self.saved_pins: tuple[int, ...] = ()
        """Retention keeps these, also after a loss has withdrawn their numbers."""
        self.pins: tuple[int, ...] = ()
        """`saved_pins` without the lost numbers."""
        self.unpin_counts: tuple[tuple[int, int], ...] = ()
        """As in `PinList`."""
        self.evaluation = EvaluationState()
        self.inbox: dict[str, InboxEntry] = {}
        self.pending: dict[str, InboxEntry] = {}
        """By update ID: entries after the head's cut."""
        self._mergeable_ids: set[str] = set()
        self._stale_ids: set[str] = set()
        """Both hold pending updates of members after the seal's cut. They spare each submit a scan of the buffer."""
        self.verification_reports: dict[str, Signed] = {}
        """By member ID."""
        self.saved_rule_version = 0
        """The highest rule version of any seal. A replica of an earlier release overwrites the seal, but not this."""
        self._key_revisions: dict[str, int] = {}
        self._entries: dict[str, Entry] = {}

    @property
    def is_initialized(self) -> bool:
        return self.head.version >= 0

    @property
    def parameters(self) -> Parameters:
        """Those of the next seal: the roster's, with K and f for the trainers that take part."""
        return self.participation.parameters

    @property
    def is_sealed(self) -> bool:
        return self.seal.version > self.head.version

    @property
    def has_unsigned_rollback(self) -> bool:
        """A replica of release 0.8.0 seals one without the admin's approval. No other replica would sign its step."""
        version = self.seal.version
        is_unverified = self.is_sealed and bool(self.seal.rollback) and version not in self.control.rollbacks
        return is_unverified and f"{ROLLBACK_PREFIX}{version}" not in self._key_revisions

    @property
    def max_rule_version(self) -> int:
        """A ledger can lack `saved_rule_version`."""
        return max(self.saved_rule_version, self.seal.rule_version)

    def get_head(self) -> Head:
        return Head(self.control.epoch, self.head.version, self.head.hash)

    def get_content(self) -> ReadResult:
        """Return the changes that turn an empty view into this one."""
        return ReadResult(
            max((entry.revision for entry in self._entries.values()), default=0), [*self._entries.values()]
        )

    def apply_changes(self, changes: ReadResult, rosters: Mapping[str, Roster]) -> None:
        """Advance to `changes.revision`. `rosters` holds the roster that `changes` names, if it names one."""
        previous_cut, started_count = self.head.cut, len(self.inbox)
        new_ids: list[str] = []
        self._entries.update((entry.key, entry) for entry in changes.entries)
        for entry in changes.entries:
            if entry.key.startswith(INBOX_PREFIX):
                new_ids.append(self._apply_inbox_entry(entry))
            else:
                self._apply_singleton(entry, rosters)
        for entry in changes.entries:
            if entry.key.startswith(WITHDRAWAL_PREFIX):
                member_id = entry.key.removeprefix(WITHDRAWAL_PREFIX)
                if self._key_revisions.get(VERIFICATION_PREFIX + member_id, 0) < entry.revision:
                    self.verification_reports.pop(member_id, None)
        if any(entry.key in (CONTROL_KEY, EVALUATION_KEY) for entry in changes.entries):
            self.evaluation = apply_rollbacks(self.evaluation, self.control.rollbacks)
            self.evaluation = remove_lost_versions(self.evaluation, self.get_lost_versions())
        # A recovery of release 0.7.0 that has not skipped all lost numbers yet needs a restore too.
        is_halted = self._saved_control.is_halted or 0 <= self.head.version < self._saved_control.min_version
        self.control = msgspec.structs.replace(self._saved_control, is_halted=is_halted)
        if any(entry.key in (PINS_KEY, LOSSES_KEY) for entry in changes.entries):
            self.pins = tuple(pin for pin in self.saved_pins if not self.is_version_lost(pin))
        has_new_participants = len(self.inbox) != started_count
        if has_new_participants or any(entry.key in (ROSTER_KEY, SEAL_KEY) for entry in changes.entries):
            sealed_byzantine_count = self.seal.max_byzantine_count if SEAL_KEY in self._key_revisions else 0
            self.participation = select_participation(self.roster, self.inbox, sealed_byzantine_count)
        if self.head.cut != previous_cut:
            self.pending = {key: entry for key, entry in self.pending.items() if entry.revision > self.head.cut}
        may_admit = has_new_participants and bool(self.roster.enrolments)
        if may_admit or any(entry.key in (HEAD_KEY, SEAL_KEY, ROSTER_KEY) for entry in changes.entries):
            self._mergeable_ids, self._stale_ids, new_ids = set(), set(), list(self.pending)
        if self._key_revisions.keys() >= {SEAL_KEY, ROSTER_KEY}:
            self._classify_updates(self.pending[update_id] for update_id in new_ids)
        self.revision = changes.revision

    def _classify_updates(self, entries: Iterable[InboxEntry]) -> None:
        max_staleness, waiting = self.roster.parameters.max_staleness, self.participation.waiting_indices
        for entry in entries:
            reason = get_rejection_reason(entry.update, self.seal.version, max_staleness, self.roster, waiting)
            if entry.revision > self.seal.cut and reason in (None, "stale"):
                (self._stale_ids if reason else self._mergeable_ids).add(entry.update.update_id)

    def _apply_inbox_entry(self, entry: Entry) -> str:
        """Return the update's ID."""
        update = (decoded := decode_inbox_entry(entry)).update
        self.inbox[update.trainer] = self.pending[update.update_id] = decoded
        return update.update_id

    def _apply_singleton(self, entry: Entry, rosters: Mapping[str, Roster]) -> None:
        self._key_revisions[entry.key] = entry.revision
        if entry.key == HEAD_KEY:
            self.head = decode_head(entry)
        elif entry.key == SEAL_KEY:
            self.seal = _decode_versioned(entry, Seal)
            if self.seal.cut == CUT_AT_OWN_REVISION:
                self.seal = msgspec.structs.replace(self.seal, cut=entry.revision)
        elif entry.key == ROSTER_KEY:
            self.roster_hash = decode_object(entry.value, str)
            self.roster = rosters[self.roster_hash]
        elif entry.key == VOTER_REMOVAL_KEY:
            self.voter_removal = decode_object(entry.value, VoterRemoval)
        elif entry.key == CONTROL_KEY:
            self.control = self._saved_control = decode_object(entry.value, Control)
        elif entry.key == RULE_VERSION_KEY:
            self.saved_rule_version = decode_object(entry.value, int)
        elif entry.key == LOSSES_KEY:
            self.losses = decode_object(entry.value, tuple[Loss, ...])
        elif entry.key == LOST_REVOCATIONS_KEY:
            self.lost_revocations = decode_object(entry.value, LostRevocations)
        elif entry.key == LOST_RECORDS_KEY:
            self.lost_records = decode_object(entry.value, frozenset[str])
        elif entry.key == PINS_KEY:
            self.saved_pins = decode_object(entry.value, tuple[int, ...])
        elif entry.key == UNPINS_KEY:
            self.unpin_counts = decode_object(entry.value, tuple[tuple[int, int], ...])
        elif entry.key == EVALUATION_KEY:
            self.evaluation = decode_state(entry.value)
        elif entry.key.startswith(VERIFICATION_PREFIX):
            self.verification_reports[entry.key.removeprefix(VERIFICATION_PREFIX)] = decode_object(entry.value, Signed)

    def require_unchanged(self, *keys: str) -> list[RevisionEquals | ValueCompare]:
        return [RevisionEquals(key, self._key_revisions.get(key, 0)) for key in keys]

    def get_last_sequence(self, trainer: str) -> int:
        entry = self.inbox.get(trainer)
        return entry.sequence if entry else 0

    def list_started_trainers(self, cut: int) -> set[str]:
        """Return the trainers that are known to have sent an update by revision `cut`, which is a current seal's."""
        return {trainer for trainer, entry in self.inbox.items() if entry.revision <= cut or entry.sequence > 1}

    def count_mergeable_updates(self) -> int:
        """Count the updates that the next seal would take, without the stale and revoked ones."""
        return len(self._mergeable_ids) - len(self._mergeable_ids.intersection(self.unreachable_ids))

    def can_seal(self) -> bool:
        """A stale update counts: its trainer cannot submit again before a version rejects it."""
        if self.is_sealed or self.control.is_halted:
            return False
        return self.count_mergeable_updates() + len(self._stale_ids) >= self.parameters.buffer_size

    def get_sealed_buffer(self) -> SealedBuffer | None:
        if not self.is_sealed:
            return None
        updates = [entry.update for entry in self.pending.values() if entry.revision <= self.seal.cut]
        return SealedBuffer(self.head.hash, self.seal, tuple(sorted(updates, key=lambda update: update.trainer)))

    def check_writable(self) -> None:
        if self.control.is_halted:
            raise RefusalError(Reason.HALTED, "the store lost confirmed data; an admin must run `volary store restore`")

    def list_unmerged_rosters(self) -> tuple[str, ...]:
        """Return the hashes of the lost rosters, unless the current one has all their revocations."""
        lost = self.lost_revocations
        is_listed = lost.fingerprints and any(
            not lost.fingerprints.isdisjoint(member.fingerprints) for member in self.roster.members.values()
        )
        return lost.roster_hashes if is_listed else ()

    def get_lost_versions(self) -> VersionRanges:
        return merge_ranges(
            item for loss in self.losses for item in (*loss.earlier_ranges, (loss.first_version, loss.last_version))
        )

    def is_version_lost(self, version: int) -> bool:
        return any(first <= version <= last for first, last in self.get_lost_versions())

    def check_not_lost(self, version: int) -> None:
        if self.is_version_lost(version):
            message = f"version {version} was lost before a restore of the store, and its number names no model"
            if version in self.saved_pins:
                message += "; `export --backup` saves the pinned parameters, and `unpin` deletes them"
            raise RefusalError(Reason.NOT_RETAINED, message)

    def find_refusal(self, header: UpdateHeader) -> RefusalError | None:
        """Return why `header` cannot enter the inbox at this revision. It does not recognize a retry."""
        last_sequence = self.get_last_sequence(header.trainer)
        max_staleness = self.roster.parameters.max_staleness
        if header.trainer not in self.roster.members:
            return RefusalError(Reason.NOT_A_MEMBER, f"{header.trainer} is not in the roster")
        if header.sequence != last_sequence + 1:
            message = f"sequence is {header.sequence}, the last acknowledged one is {last_sequence}"
            return RefusalError(Reason.SEQUENCE_MISMATCH, message, last_sequence)
        if header.base_version > self.head.version:
            message = f"base_version {header.base_version} is above the head, {self.head.version}"
            return RefusalError(Reason.FUTURE_BASE, message)
        if self.seal.version - header.base_version > max_staleness:
            message = f"base_version {header.base_version} is over {max_staleness} behind version {self.seal.version}"
            return RefusalError(Reason.TOO_STALE, message)
        if header.base_version < (rollback_version := self.control.get_rollback_version(self.seal.version)):
            message = f"base_version {header.base_version} is before the rollback in version {rollback_version}"
            return RefusalError(Reason.TOO_STALE, message)
        if last_sequence and (previous := self.inbox[header.trainer]).revision > self.head.cut:
            return RefusalError(Reason.UPDATE_PENDING, f"update {previous.update.update_id} has no outcome yet")
        return None
