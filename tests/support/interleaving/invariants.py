"""The specification. It sees every write, deletion and answer, and shares no decision code with the store."""

import msgspec

from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, Seal, VersionRecord
from volary.protocol.encoding import decode_object
from volary.protocol.errors import Reason
from volary.protocol.messages import UpdateState
from volary.protocol.roster import decode_roster
from volary.store.ledger.view import CUT_AT_OWN_REVISION, INBOX_PREFIX, Control, InboxValue, LedgerHead

RETAINED_PAYLOAD_VERSIONS = 1
RETAINED_DELTA_VERSIONS = 1


class InvariantChecker:
    """Records the first violation in `violation`, since the store's code may swallow an exception."""

    def __init__(self, counts):
        self.disks = []
        self.violation = None
        self.hashes = []
        """By version."""
        self.seal = self.roster = self.roster_hash = None
        self.control = Control()
        self.pins = set()
        self.inbox = {}
        """By trainer: the newest InboxValue."""
        self.pending = {}
        """By update ID: (trainer, base version, revision)."""
        self.outcomes = {}
        """By update ID: (version, rejection reason or None)."""
        self.destroyed_ids = set()
        self.refused_ids = set()
        self.is_loss_witnessed = False
        self.merging_version = 0
        self._counts = counts

    @property
    def head_version(self):
        return len(self.hashes) - 1

    def require(self, condition, invariant):
        if not condition and self.violation is None:
            self.violation = invariant

    def is_saved(self, update_id):
        return update_id in self.pending or update_id in self.outcomes

    def check_transaction(self, kind, puts, revision):
        self.require(not self.control.is_halted or kind == "control", "a halted store does not change")
        if self.violation is None:
            getattr(self, f"_check_{kind}")(
                *((None, puts) if kind in ("create", "amend", "rollback") else puts[0]), revision
            )

    def _read_saved_blob(self, kind, name):
        copies = [disk.blobs[kind][name] for disk in self.disks if name in disk.blobs[kind]]
        self.require(2 * len(copies) > len(self.disks), f"a referenced {kind} blob is on a majority")
        return copies[0] if copies else None

    def _check_create(self, _, puts, revision):
        self.require(not self.hashes, "the chain is created once")
        head, seal, roster = (value for _, value in puts)
        self.hashes.append(decode_object(head[8:], LedgerHead).hash)
        self.seal, self.roster_hash = decode_object(seal[8:], Seal), decode_object(roster, str)
        self.roster = decode_roster(self._read_saved_blob(BlobKind.CHAIN, self.roster_hash))

    def _check_submit(self, key, value, revision):
        trainer, entry = key.removeprefix(INBOX_PREFIX), decode_object(value, InboxValue)
        previous = self.inbox.get(trainer)
        self.require(not self.is_saved(entry.update_id), "an update enters the inbox once")
        self.require(not previous or previous.update_id in self.outcomes, "a pending update is not overwritten")
        self.require(entry.sequence == (previous.sequence if previous else 0) + 1, "sequences are consecutive")
        self.require(trainer in self.roster.members, "a revoked trainer's update is refused")
        self.require(entry.base_version <= self.head_version, "a future base is refused")
        staleness = self.seal.version - entry.base_version
        self.require(staleness <= self.roster.parameters.max_staleness, "a stale update is refused")
        self.require(entry.update_id not in self.refused_ids, "a finally refused update is never saved")
        self.inbox[trainer] = entry
        self.pending[entry.update_id] = (trainer, entry.base_version, revision)
        self.check_payloads([entry.update_id])

    def _check_seal(self, _, value, revision):
        seal = decode_object(value[8:], Seal)
        self.require(self.seal.version == self.head_version == seal.version - 1, "each version is sealed once")
        self.require(seal.roster_hash == self.roster_hash, "a seal names the current roster")
        self.seal = msgspec.structs.replace(seal, cut=revision) if seal.cut == CUT_AT_OWN_REVISION else seal

    def _check_rollback(self, _, puts, revision):
        seal, control = decode_object(puts[0][1][8:], Seal), decode_object(puts[1][1], Control)
        restored_version, oldest_version = seal.rollback.version, self.head_version - RETAINED_DELTA_VERSIONS
        self.require(seal.version == self.head_version + 1, "a rollback is the next version")
        self.require(seal.roster_hash == self.roster_hash, "a seal names the current roster")
        self.require(seal.version not in self.control.rollbacks, "an accepted rollback is not replaced")
        pairs = (*self.control.rollback_pairs, (seal.version, restored_version))
        self.require(
            control == msgspec.structs.replace(self.control, rollback_pairs=pairs), "a rollback adds itself only"
        )
        is_retained = restored_version >= oldest_version or restored_version in self._list_kept_versions()
        self.require(is_retained, "only a retained version is restored")
        self.seal, self.control = msgspec.structs.replace(seal, cut=revision), control

    def _list_kept_versions(self):
        oldest_version = self.head_version - RETAINED_DELTA_VERSIONS
        return {0, *self.pins, *(old for new, old in self.control.rollbacks.items() if new >= oldest_version)}

    def _check_deferral(self, seal, inbox_puts, revision):
        self._counts["deferral"] += 1
        expected = msgspec.structs.replace(self.seal, cut=seal.cut, seed=seal.seed, deferred_ids=seal.deferred_ids)
        self.require(seal == expected and seal.cut <= self.seal.cut, "a deferral only shrinks the current buffer")
        for _, value in inbox_puts:
            update_id = decode_object(value, InboxValue).update_id
            self.require(update_id in self.pending, "only a pending update is deferred")
            self.pending[update_id] = (*self.pending.get(update_id, ())[:2], revision)
        self.seal = seal

    def _check_amend(self, _, puts, revision):
        seal = decode_object(puts[0][1][8:], Seal)
        self.require(seal.version == self.head_version + 1, "a committed seal is not amended")
        if seal.seed != self.seal.seed:
            self._check_deferral(seal, puts[1:], revision)
            return
        added_ids = seal.unavailable_ids[len(self.seal.unavailable_ids) :]
        kept_ids = [name for name in self.seal.unavailable_ids if added_ids or name in seal.unavailable_ids]
        expected = msgspec.structs.replace(self.seal, unavailable_ids=(*kept_ids, *added_ids))
        self.require(seal == expected, "an amendment only adds, or only removes, marks of the current seal")
        self.require(self.destroyed_ids.issuperset(added_ids), "only a destroyed payload is given up")
        removed_ids = set(self.seal.unavailable_ids) - set(seal.unavailable_ids)
        self.require(added_ids or removed_ids, "an amendment changes the marks")
        for name in removed_ids:
            has_copy = any(name in disk.blobs[BlobKind.UPDATE] for disk in self.disks)
            self.require(has_copy, "a mark is removed only if a replica has the payload")
        self.seal = seal

    def _check_commit(self, _, value, revision):
        head = decode_object(value[8:], LedgerHead)
        if (head.version, head.hash) == (self.head_version, self.hashes[-1]):
            return
        self.require(head.version == self.head_version + 1, "a version number has one hash")
        manifest = decode_object(self._read_saved_blob(BlobKind.CHAIN, head.hash), Manifest)
        self.require(manifest.parent == self.hashes[-1], "a version names its parent")
        self.require(manifest.seal == self.seal, "a version is computed from the current seal")
        self._read_saved_blob(BlobKind.DELTA, manifest.delta_hash)
        self._check_record(decode_object(self._read_saved_blob(BlobKind.CHAIN, manifest.record_hash), VersionRecord))
        self.hashes.append(head.hash)

    def _check_record(self, record):
        seal, updates = self.seal, [*record.merged, *record.rejected]
        buffer_ids = [name for name, (_, _, revision) in self.pending.items() if revision <= seal.cut]
        self.require(sorted(update.update_id for update in updates) == sorted(buffer_ids), "each ID has one outcome")
        self.require(len({update.trainer for update in updates}) == len(updates), "one update per trainer and version")
        for update in updates:
            _, base_version, _ = self.pending.pop(update.update_id, (None, 0, None))
            self.outcomes[update.update_id] = (seal.version, reason := getattr(update, "reason", None))
            self._counts[reason or "merged"] += 1
            is_fresh = 0 <= self.head_version - base_version <= seal.max_staleness
            self.require(
                reason or base_version >= max(self.control.rollbacks, default=0), "undone work is never merged"
            )
            self.require(reason or is_fresh, "a stale update is never merged")
        if record.merged:
            self.merging_version = seal.version
            self.require(len(record.merged) >= seal.buffer_size, "a buffer has at least K updates")

    def _check_roster(self, _, value, revision):
        roster_hash = decode_object(value, str)
        roster = decode_roster(self._read_saved_blob(BlobKind.CHAIN, roster_hash))
        self.require(roster.parent == self.roster_hash, "rosters form one chain")
        self.roster, self.roster_hash = roster, roster_hash
        self.refused_ids.clear()

    def _check_pins(self, _, value, revision):
        pins = decode_object(value, set[int])
        self.require(len(pins ^ self.pins) == 1, "a request changes only its own pin")
        oldest_version = self.head_version - RETAINED_DELTA_VERSIONS
        self.require(
            all(pin >= oldest_version for pin in pins - self._list_kept_versions()), "only a retained version is pinned"
        )
        self.pins = pins

    def _check_control(self, _, value, revision):
        control, previous = decode_object(value, Control), self.control
        self.require(self.is_loss_witnessed, "only a witness of lost data halts the store")
        is_reserved = not control.is_halted or control.min_version >= previous.min_version
        self.require(is_reserved, "a witnessed version number stays reserved")
        self.require(control.rollbacks == previous.rollbacks, "a halt keeps the rollbacks")
        self.require(control.epoch == previous.epoch, "a halt starts no epoch")
        self.control = control

    def check_payloads(self, update_ids):
        for update_id in update_ids:
            version, _ = self.outcomes.get(update_id, (-1, None))
            is_needed = update_id in self.pending or version > max(0, self.head_version - RETAINED_PAYLOAD_VERSIONS)
            if is_needed and update_id not in self.destroyed_ids:
                self._read_saved_blob(BlobKind.UPDATE, update_id)

    def check_refusal(self, update_id, header, refusal, was_saved, roster_hash):
        """`was_saved` and `roster_hash` are as of the start of the request."""
        is_consumed = refusal.reason is Reason.SEQUENCE_MISMATCH and refusal.expected >= header.sequence
        if refusal.reason not in (Reason.HALTED, Reason.RATE_LIMITED):
            self.require(not was_saved, "a retry of a saved update is acknowledged")
        if is_consumed or (refusal.reason is Reason.TOO_STALE and roster_hash == self.roster_hash):
            self.require(not self.is_saved(update_id), "a finally refused update is never saved")
            self.refused_ids.add(update_id)

    def get_progress(self, update_id):
        return 2 if update_id in self.outcomes else int(update_id in self.pending)

    def check_outcome(self, outcome, initial_progress):
        """An answer holds at some moment between the request and the response."""
        progress = {UpdateState.UNKNOWN: 0, UpdateState.PENDING: 1}.get(outcome.state, 2)
        self.require(initial_progress <= progress <= self.get_progress(outcome.update_id), "outcomes are linearizable")
        if progress == 2:
            self.require(self.outcomes.get(outcome.update_id) == (outcome.version, outcome.reason), "outcomes are true")

    def check_head(self, head, previous):
        self.require(self.hashes[head.version : head.version + 1] == [head.hash], "a published head is committed")
        self.require(previous is None or head.version >= previous.version, "a published head only increases")
