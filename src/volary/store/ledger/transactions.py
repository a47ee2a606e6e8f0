"""Every write to the metadata store.

Invariant: each decision is made on a view that may be old, and the transaction compares everything that the
decision relied on. A lost comparison returns False; an outage raises UnavailableError and the write may still land.
Submits never write a key that seals or commits compare, so neither can starve the other.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Container, Sequence, Set

import msgspec

from volary.concurrency import REQUEST_STAGGER_SECONDS, Batcher, Notifier
from volary.protocol.admin_changes import PinList
from volary.protocol.chain import Rollback, Seal
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.roster import Role, Roster, Signed
from volary.protocol.update import UpdateHeader
from volary.protocol.version_ranges import VersionRanges, merge_ranges, subtract_ranges
from volary.store.ledger.admin_verifier import AdminVerifier, encode_pin_values
from volary.store.ledger.evaluation_verifier import EvaluationVerifier
from volary.store.ledger.roster_verifier import RosterVerifier
from volary.store.ledger.view import (
    CONTROL_KEY,
    CUT_AT_OWN_REVISION,
    EVALUATION_CERTIFICATE_KEY,
    EVALUATION_KEY,
    HEAD_KEY,
    INBOX_PREFIX,
    KEY_PREFIX,
    LOSSES_KEY,
    LOST_REVOCATIONS_KEY,
    PINS_KEY,
    ROLLBACK_PREFIX,
    ROSTER_KEY,
    RULE_VERSION_KEY,
    SEAL_KEY,
    VERIFICATION_PREFIX,
    VOTER_REMOVAL_KEY,
    WITHDRAWAL_PREFIX,
    InboxEntry,
    InboxValue,
    LedgerHead,
    LedgerView,
    Loss,
    LostRevocations,
    StepCertificate,
    VoterRemoval,
    encode_versioned,
    require_version_at_least,
    require_version_at_most,
)
from volary.store.metadata.interface import (
    MAX_BATCH_SIZE,
    ChangeFeed,
    Consistency,
    MetadataStore,
    ReadResult,
    RevisionEquals,
    Transaction,
    ValueCompare,
)

INBOX_WRITE_CONCURRENCY = 16
"""Transactions in flight. At 160 ms each, 40 submits/s never wait for one another (journal/interleaving-test.md)."""
WATCH_DELAY_SECONDS = 0.25
"""How long the watch may take to deliver a write, before all keys are scanned instead."""
_MAX_READ_GAP_SECONDS = 2.0
"""A longer time between two reads means that the replica had lost its quorum, unless it is the only replica."""
_PROOF_KEYS = ROSTER_KEY, RULE_VERSION_KEY
"""They decide whether a pin or a rollback needs an admin's signature, and whose."""

logger = logging.getLogger(__name__)


def _create_deferral_put(entry: InboxEntry) -> tuple[str, bytes]:
    value = InboxValue(entry.update.update_id, entry.sequence, entry.update.base_version, entry.header)
    return INBOX_PREFIX + entry.update.trainer, encode_object(value)


class Ledger:
    def __init__(
        self,
        metadata: MetadataStore,
        load_roster: Callable[[str], Awaitable[Roster]],
        evaluation_verifier: EvaluationVerifier | None = None,
        roster_verifier: RosterVerifier | None = None,
        admin_verifier: AdminVerifier | None = None,
    ) -> None:
        self.unreachable_ids: set[str] = set()
        """Pending updates whose payload only an unreachable replica can hold. They do not fill a buffer."""
        self.view = LedgerView(self.unreachable_ids)
        self.changed = Notifier()
        """Not for an update that leaves the buffer short of K."""
        self._advanced = Notifier()
        self._feed: ChangeFeed | None = None
        """Set while the view follows it."""
        self._metadata = metadata
        self._load_roster = load_roster
        self._evaluation_verifier = evaluation_verifier
        self._roster_verifier = roster_verifier
        self._admin_verifier = admin_verifier
        self._reads = Batcher(self._read_changes, concurrency=1, max_batch_size=2**31)
        self._local_reads = Batcher(self._read_local_changes, concurrency=1, max_batch_size=2**31)
        self._view_lock = asyncio.Lock()
        self._inbox_writes = Batcher(
            self._write_inbox_batch,
            concurrency=INBOX_WRITE_CONCURRENCY,
            max_batch_size=MAX_BATCH_SIZE,
            stagger_seconds=REQUEST_STAGGER_SECONDS,
            staggers_if_idle=True,
        )
        self._needs_reload = False
        self.refresh_time = float("-inf")
        """Monotonic time of the last successful read."""
        self.view_time = float("-inf")
        """Monotonic time at which that read began. The view holds every write from before it."""
        self.reconnection_version = 0
        """The head at the first read after a start or a lost quorum."""
        self.reconnection_time = float("-inf")
        """Monotonic time of that read."""

    @property
    def is_watching(self) -> bool:
        return self._feed is not None

    @property
    def pin_list(self) -> PinList | None:
        """None while the ledger needs no admin's signature for a pin or a rollback."""
        verified = self._admin_verifier.verified if self._admin_verifier else None
        return verified.pin_list if verified and verified.requires_signatures else None

    def check_rollback(self, seal: Seal) -> None:
        """As `AdminVerifier.check_seal`."""
        if self._admin_verifier is not None:
            self._admin_verifier.check_seal(seal)

    async def close(self) -> None:
        for queue in (self._reads, self._local_reads, self._inbox_writes):
            await queue.close()

    async def refresh(self, *, barrier: bool = True) -> LedgerView:
        """With `barrier`, the returned view reflects every write that completed before the call."""
        return await self._reads.enqueue(barrier)

    async def refresh_locally(self) -> LedgerView:
        """Advance the view to the local member's revision. It takes no round trip, and proves nothing about its age."""
        return await self._local_reads.enqueue(None)

    async def watch_changes(self, feed: ChangeFeed) -> None:
        """Apply each write as soon as the local member has it, until the stream ends. Reads then scan no keys."""
        view = await self.refresh_locally()
        try:
            async with contextlib.aclosing(feed.watch_prefix(KEY_PREFIX, view.revision)) as stream:
                self._feed = feed
                async for changes in stream:
                    if self._needs_reload or view is not self.view:
                        return
                    await self._apply_changes(view, changes)
        finally:
            self._feed = None
            self._advanced.notify_all()

    async def wait_for_updates(self, sequences: Sequence[tuple[str, int]]) -> None:
        """Advance the view to these sequence numbers of trainers, if the local member has them or soon gets them."""
        unseen = list(sequences)

        def has_all_updates() -> bool:
            unseen[:] = [
                (trainer, number) for trainer, number in unseen if self.view.get_last_sequence(trainer) < number
            ]
            return not unseen

        if not await self._wait_for_watch(has_all_updates):
            await self.refresh_locally()

    async def _wait_for_watch(self, condition: Callable[[], bool]) -> bool:
        deadline = time.monotonic() + WATCH_DELAY_SECONDS
        while not condition():
            if self._feed is None or (timeout := deadline - time.monotonic()) <= 0:
                return False
            await self._advanced.wait(timeout)
        return True

    async def _follow_watch(self, view: LedgerView, consistency: Consistency) -> bool:
        """Return whether the watch has advanced `view` to the store's revision. If not, the caller reads the keys."""
        if self._feed is None or self._needs_reload:
            return False
        revision = await self._feed.read_revision(consistency)
        return await self._wait_for_watch(lambda: view.revision >= revision)

    async def reload(self) -> LedgerView:
        """Read everything again. Needed after the local member was replaced, since revisions may have been reused."""
        self._needs_reload = True
        return await self.refresh()

    async def _read_changes(self, barriers: list[bool]) -> list[LedgerView]:
        start_time, is_reload = time.monotonic(), self._needs_reload and any(barriers)
        view = LedgerView(self.unreachable_ids) if is_reload else self.view
        if not await self._follow_watch(view, "barrier" if any(barriers) else "quorum"):
            changes = await self._metadata.read([KEY_PREFIX], after_revision=view.revision, barrier=any(barriers))
            await self._apply_changes(view, changes)
        if is_reload:
            self.view, self._needs_reload, self._feed = view, False, None
        has_gap = view.is_initialized and time.monotonic() - self.refresh_time > _MAX_READ_GAP_SECONDS
        if is_reload or (has_gap and len(view.roster.select_members(Role.REPLICA)) > 1):
            self.reconnection_version, self.reconnection_time = max(0, view.head.version), time.monotonic()
        self.view_time, self.refresh_time = start_time, time.monotonic()
        return [self.view] * len(barriers)

    async def _read_local_changes(self, requests: list[None]) -> list[LedgerView]:
        view = self.view
        # The reloaded view must not be older than the one that it replaces.
        if not (await self._follow_watch(view, "local") or self._needs_reload):
            changes = await self._metadata.read_locally([KEY_PREFIX], after_revision=view.revision)
            await self._apply_changes(view, changes)
        return [self.view] * len(requests)

    async def _apply_changes(self, view: LedgerView, changes: ReadResult) -> None:
        """A concurrent read may have advanced `view` since that of `changes` began. Keys are never deleted."""
        async with self._view_lock:
            if changes.revision <= view.revision:
                return
            changes = ReadResult(changes.revision, [item for item in changes.entries if item.revision > view.revision])
            if self._roster_verifier is not None:
                changes = await self._roster_verifier.filter_changes(changes)
            hashes = [decode_object(entry.value, str) for entry in changes.entries if entry.key == ROSTER_KEY]
            rosters = {name: await self._load_roster(name) for name in hashes}
            if self._admin_verifier is not None:
                changes = await self._admin_verifier.filter_changes(changes, view.head.version)
            if verifier := self._evaluation_verifier:
                view.apply_changes(await verifier.filter_changes(changes), rosters)
                verifier.observe_view(view)
            else:
                view.apply_changes(changes, rosters)
            self._advanced.notify_all()
            has_only_updates = all(item.key.startswith(INBOX_PREFIX) for item in changes.entries)
            if not (has_only_updates and view.is_initialized) or view.can_seal():
                self.changed.notify_all()
            if self._admin_verifier is not None and not has_only_updates:
                await self._admin_verifier.observe_view(view)

    async def _write(self, comparisons: Sequence[RevisionEquals | ValueCompare], *puts: tuple[str, bytes]) -> bool:
        [revision] = await self._metadata.transact([Transaction(comparisons, puts)])
        if revision is None or not await self._reach_revision(revision):
            await self.refresh()
        return revision is not None

    async def _reach_revision(self, revision: int) -> bool:
        is_reached = self._feed is not None and await self._wait_for_watch(lambda: self.view.revision >= revision)
        return is_reached or (await self.refresh_locally()).revision >= revision

    async def create_chain(self, manifest_hash: str, roster_hash: str) -> bool:
        """Write version 0 unless a head exists. Its seal is a placeholder that only carries version and cut."""
        seal = Seal(0, 0, b"", 0, roster_hash, 0, 0, 0, "", 0, 0.0)
        return await self._write(
            [RevisionEquals(HEAD_KEY, 0)],
            (HEAD_KEY, encode_versioned(LedgerHead(0, manifest_hash, 0))),
            (SEAL_KEY, encode_versioned(seal)),
            (ROSTER_KEY, encode_object(roster_hash)),
        )

    async def start_epoch(self, initial: LedgerView) -> bool:
        """Write the content of `initial` unless a head exists. Its inbox entries count as consumed.

        The head comes last, and each other key is written only if it is absent, so replicas may race or be interrupted.
        """
        transactions = [
            Transaction([RevisionEquals(entry.key, 0), RevisionEquals(HEAD_KEY, 0)], [(entry.key, entry.value)])
            for entry in initial.get_content().entries
            if entry.key not in (HEAD_KEY, SEAL_KEY)
        ]
        for start in range(0, len(transactions), MAX_BATCH_SIZE):
            await self._metadata.transact(transactions[start : start + MAX_BATCH_SIZE])
        cut = (await self.refresh()).revision
        return await self._write(
            [RevisionEquals(HEAD_KEY, 0)],
            (HEAD_KEY, encode_versioned(msgspec.structs.replace(initial.head, cut=cut))),
            (SEAL_KEY, encode_versioned(msgspec.structs.replace(initial.seal, cut=cut))),
        )

    async def add_update(self, update_id: str, header: UpdateHeader, roster_hash: str) -> bool:
        """Put an update in the inbox. Its payload was admitted, and then stored on a majority, under `roster_hash`."""
        view = self.view
        if view.control.is_halted or view.roster_hash != roster_hash or view.find_refusal(header) is not None:
            return False
        key = INBOX_PREFIX + header.trainer
        previous = view.inbox.get(header.trainer)
        comparisons = [
            RevisionEquals(key, previous.revision if previous else 0),
            # The head's cut only grows with its version, so this also keeps the previous entry consumed.
            require_version_at_least(HEAD_KEY, view.head.version),
            # An entry written after the seal of version v is merged onto v.
            require_version_at_most(SEAL_KEY, header.base_version + view.roster.parameters.max_staleness),
            *view.require_unchanged(ROSTER_KEY, CONTROL_KEY),
        ]
        value = encode_object(InboxValue(update_id, header.sequence, header.base_version, header))
        return await self._inbox_writes.enqueue(Transaction(comparisons, [(key, value)]))

    async def _write_inbox_batch(self, transactions: list[Transaction]) -> list[bool]:
        """A batch may write a key only once: of several transactions for one trainer, the others lose."""
        index_by_key = {transaction.puts[0][0]: index for index, transaction in enumerate(transactions)}
        revisions = await self._metadata.transact([transactions[index] for index in index_by_key.values()])
        revision_by_index = dict(zip(index_by_key.values(), revisions, strict=True))
        return [revision_by_index.get(index) is not None for index in range(len(transactions))]

    async def seal_buffer(self, *, seed: bytes, delta_byte_budget: int, rule_version: int, unix_time: float) -> bool:
        """Seal every pending update."""
        view = self.view
        if not view.can_seal():
            return False
        seal = self._create_seal(seed, delta_byte_budget, rule_version, unix_time)
        if seal.max_byzantine_count < view.roster.parameters.max_byzantine_count:
            # A trainer whose first update follows this view is not covered by the seal's f.
            seal = msgspec.structs.replace(seal, cut=view.revision)
        if view.count_mergeable_updates() < seal.buffer_size:
            seal = msgspec.structs.replace(seal, is_discarded=True)
        comparisons = view.require_unchanged(HEAD_KEY, SEAL_KEY, ROSTER_KEY, CONTROL_KEY)
        return await self._write(comparisons, (SEAL_KEY, encode_versioned(seal)), *self._create_rule_version_puts(seal))

    async def seal_revoked_updates(
        self, *, seed: bytes, delta_byte_budget: int, rule_version: int, unix_time: float
    ) -> bool:
        """Seal a version that merges nothing, and ends with the last pending update of a revoked trainer.

        Earlier updates of members are deferred as in `defer_updates`. Those that exceed one transaction are discarded.
        """
        view = self.view
        revisions = [
            entry.revision for entry in view.pending.values() if entry.update.trainer not in view.roster.members
        ]
        if view.is_sealed or view.control.is_halted or not revisions:
            return False
        seal = self._create_seal(seed, delta_byte_budget, rule_version, unix_time)
        seal = msgspec.structs.replace(seal, cut=max(revisions), is_discarded=True)
        entries = [
            entry
            for entry in view.pending.values()
            if entry.revision <= seal.cut and entry.update.trainer in view.roster.members
        ]
        return await self._write(
            view.require_unchanged(HEAD_KEY, SEAL_KEY, ROSTER_KEY, CONTROL_KEY),
            (SEAL_KEY, encode_versioned(seal)),
            *self._create_rule_version_puts(seal),
            *map(_create_deferral_put, entries[:MAX_BATCH_SIZE]),
        )

    async def seal_rollback(
        self, rollback: Rollback, seed: bytes, rule_version: int, unix_time: float, approval: Signed | None = None
    ) -> bool:
        """Seal every pending update for rejection, in place of any current seal. The view retains the restored version.

        Submits compare the control key, so no update with an earlier base enters the inbox after this cut.
        """
        view = self.view
        seal = msgspec.structs.replace(self._create_seal(seed, 0, rule_version, unix_time), rollback=rollback)
        pairs = (*view.control.rollback_pairs, (seal.version, rollback.version))
        puts = self._create_rule_version_puts(seal)
        if self._admin_verifier and self.pin_list:
            proof = self._admin_verifier.create_rollback_proof(approval, rollback, view)
            puts.append((f"{ROLLBACK_PREFIX}{seal.version}", proof))
        return await self._write(
            view.require_unchanged(HEAD_KEY, CONTROL_KEY, PINS_KEY, EVALUATION_KEY, *_PROOF_KEYS),
            (SEAL_KEY, encode_versioned(seal)),
            (CONTROL_KEY, encode_object(msgspec.structs.replace(view.control, rollback_pairs=pairs))),
            *puts,
        )

    async def withdraw_rollback(self, seed: bytes, delta_byte_budget: int, rule_version: int, unix_time: float) -> bool:
        """Replace the seal of an unsigned rollback with that of an empty version. The pending updates stay pending."""
        view = self.view
        if not view.has_unsigned_rollback or view.control.is_halted:
            return False
        seal = self._create_seal(seed, delta_byte_budget, rule_version, unix_time)
        return await self._write(
            view.require_unchanged(HEAD_KEY, SEAL_KEY, ROSTER_KEY, CONTROL_KEY),
            (SEAL_KEY, encode_versioned(msgspec.structs.replace(seal, cut=view.head.cut))),
            (CONTROL_KEY, encode_object(view.control)),
        )

    def _create_rule_version_puts(self, seal: Seal) -> list[tuple[str, bytes]]:
        is_higher = seal.rule_version > self.view.saved_rule_version
        return [(RULE_VERSION_KEY, encode_object(seal.rule_version))] if is_higher else []

    def _create_seal(self, seed: bytes, delta_byte_budget: int, rule_version: int, unix_time: float) -> Seal:
        view, parameters = self.view, self.view.parameters
        return Seal(
            version=view.head.version + 1,
            cut=CUT_AT_OWN_REVISION,
            seed=seed,
            delta_byte_budget=delta_byte_budget,
            roster_hash=view.roster_hash,
            buffer_size=parameters.buffer_size,
            max_byzantine_count=parameters.max_byzantine_count,
            max_staleness=parameters.max_staleness,
            deferred_ids=view.participation.waiting_ids or msgspec.UNSET,
            rule=parameters.rule,
            rule_version=rule_version,
            time=unix_time,
        )

    async def amend_seal(self, seal: Seal, unavailable_ids: Sequence[str], found_ids: Container[str] = ()) -> bool:
        """Mark payloads as destroyed, and unmark `found_ids`. A step that was computed for `seal` cannot commit."""
        update_ids = tuple(name for name in (*seal.unavailable_ids, *unavailable_ids) if name not in found_ids)
        amended = msgspec.structs.replace(seal, unavailable_ids=update_ids)
        return await self._write_if_sealed(seal, (SEAL_KEY, encode_versioned(amended)))

    async def defer_updates(self, seal: Seal, update_ids: Sequence[str], seed: bytes, keeps_cut: bool) -> bool:
        """Move updates to the next buffer by writing their inbox entries again, which puts them after the cut.

        Without `keeps_cut`, the whole buffer is deferred and the version is empty.
        """
        view = self.view
        if not view.is_sealed or view.seal != seal:
            return False
        entries = [view.pending[update_id] for update_id in update_ids[:MAX_BATCH_SIZE]]
        deferred_ids = (*(seal.deferred_ids or ()), *update_ids[:MAX_BATCH_SIZE])
        cut = seal.cut if keeps_cut else view.head.cut
        amended = msgspec.structs.replace(seal, cut=cut, seed=seed, deferred_ids=deferred_ids)
        puts = map(_create_deferral_put, entries)
        return await self._write_if_sealed(seal, (SEAL_KEY, encode_versioned(amended)), *puts)

    async def replace_rule_version(self, seal: Seal, rule_version: int) -> bool:
        """Let a release with another rule version finish `seal`, whose own release may no longer run anywhere."""
        amended = msgspec.structs.replace(seal, rule_version=rule_version)
        return await self._write_if_sealed(
            seal, (SEAL_KEY, encode_versioned(amended)), *self._create_rule_version_puts(amended)
        )

    async def replace_rollback(self, seal: Seal, rollback: Rollback) -> bool:
        """`rollback` restores the same version as that of `seal`."""
        amended = msgspec.structs.replace(seal, rollback=rollback)
        return await self._write_if_sealed(seal, (SEAL_KEY, encode_versioned(amended)))

    async def commit_version(
        self, seal: Seal, manifest_hash: str, certificate: StepCertificate | msgspec.UnsetType = msgspec.UNSET
    ) -> bool:
        """The commit point. The manifest, record and delta are already on a majority."""
        head = LedgerHead(seal.version, manifest_hash, seal.cut, certificate)
        return await self._write_if_sealed(seal, (HEAD_KEY, encode_versioned(head)))

    async def _write_if_sealed(self, seal: Seal, *puts: tuple[str, bytes]) -> bool:
        view = self.view
        if view.control.is_halted or not view.is_sealed or view.seal != seal:
            return False
        return await self._write(view.require_unchanged(HEAD_KEY, SEAL_KEY, CONTROL_KEY), *puts)

    async def replace_roster(self, parent_hash: str, roster_hash: str) -> bool:
        if self.view.control.is_halted or self.view.roster_hash != parent_hash:
            return False
        comparisons = self.view.require_unchanged(ROSTER_KEY, CONTROL_KEY)
        return await self._write(comparisons, (ROSTER_KEY, encode_object(roster_hash)))

    async def claim_voter_removal(
        self, parent_hash: str, merge_claim: Callable[[Sequence[str]], set[str] | None]
    ) -> None:
        """Replace the member IDs claimed under the roster `parent_hash`. Raise UnavailableError for a None result."""
        view = self.view
        claimed_ids = view.voter_removal.member_ids if view.voter_removal.roster_hash == parent_hash else ()
        if (member_ids := merge_claim(claimed_ids)) is None:
            raise UnavailableError(
                f"the revocation of {', '.join(claimed_ids)} has begun; if it was interrupted, "
                "repeat it, or make any other roster change first"
            )
        comparisons = view.require_unchanged(ROSTER_KEY, VOTER_REMOVAL_KEY)
        put = (VOTER_REMOVAL_KEY, encode_object(VoterRemoval(parent_hash, tuple(sorted(member_ids)))))
        if view.roster_hash != parent_hash or not await self._write(comparisons, put):
            raise UnavailableError("another roster change is in progress")

    async def change_pin(
        self, version: int, is_pinned: bool, signed: Signed | None = None, max_head_version: int | None = None
    ) -> bool:
        """`signed` is the admin's `PinList` with this change.

        `max_head_version` is the last head at which retention still keeps a newly pinned version.
        """
        (view := self.view).check_writable()
        current = self.pin_list or PinList(0, 0, view.saved_pins, view.unpin_counts)
        pin_list, proof = current.create_successor(version, is_pinned), b""
        if self._admin_verifier and self.pin_list:
            proof = self._admin_verifier.create_pin_proof(signed, pin_list, view)
        return await self._write_pinned([*encode_pin_values(pin_list, proof).items()], max_head_version, *_PROOF_KEYS)

    async def repair_pins(self) -> None:
        """Overwrite false values. A replica that has missed the verified ones, or lost its disk, then gets them."""
        if (verifier := self._admin_verifier) and verifier.invalid_pin_keys:
            logger.error("the ledger's pins are invalid", extra={"keys": sorted(verifier.invalid_pin_keys)})
            values = encode_pin_values(verifier.verified.pin_list, verifier.verified.pin_proof)
            await self._write(self.view.require_unchanged(*values), *values.items())

    async def repair_rollbacks(self) -> None:
        """Remove the rollbacks that the chain refutes. This replica took them before it had indexed their versions."""
        if verifier := self._admin_verifier:
            async with self._view_lock:
                verifier.remove_refuted_rollbacks()
                if not verifier.has_removed_rollback:
                    return
                control = msgspec.structs.replace(self.view.control, rollback_pairs=verifier.verified.rollback_pairs)
            await self._write(self.view.require_unchanged(CONTROL_KEY), (CONTROL_KEY, encode_object(control)))

    async def replace_evaluation(self, value: bytes, certificate: bytes, max_head_version: int | None = None) -> bool:
        """The state's candidates act as pins, and `max_head_version` is as in `change_pin`."""
        return await self._write_pinned(
            [(EVALUATION_KEY, value), (EVALUATION_CERTIFICATE_KEY, certificate)], max_head_version, ROSTER_KEY
        )

    async def _write_pinned(
        self, puts: Sequence[tuple[str, bytes]], max_head_version: int | None, *compared_keys: str
    ) -> bool:
        self.view.check_writable()
        comparisons = self.view.require_unchanged(PINS_KEY, EVALUATION_KEY, CONTROL_KEY, *compared_keys)
        if max_head_version is not None:
            comparisons.append(require_version_at_most(HEAD_KEY, max_head_version))
        return await self._write(comparisons, *puts)

    async def replace_verification_report(self, member_id: str, report: Signed) -> bool:
        """No submit, seal or commit compares this key, so a report cannot delay them."""
        self.view.check_writable()
        if member_id not in self.view.roster.members:
            raise RefusalError(Reason.NOT_A_MEMBER, f"{member_id} is not in the roster")
        key = VERIFICATION_PREFIX + member_id
        return await self._write(
            self.view.require_unchanged(key, ROSTER_KEY, CONTROL_KEY), (key, encode_object(report))
        )

    async def withdraw_verification_report(self, member_id: str) -> bool:
        """`member_id` is not in the view's roster."""
        return await self._write(
            self.view.require_unchanged(ROSTER_KEY), (WITHDRAWAL_PREFIX + member_id, encode_object(None))
        )

    async def add_lost_revocations(self, roster_hash: str, fingerprints: Set[str]) -> bool:
        lost = self.view.lost_revocations
        value = LostRevocations(
            tuple(dict.fromkeys([*lost.roster_hashes, roster_hash])), lost.fingerprints | fingerprints
        )
        return await self._write(
            self.view.require_unchanged(LOST_REVOCATIONS_KEY), (LOST_REVOCATIONS_KEY, encode_object(value))
        )

    async def halt_store(self, seen_version: int) -> bool:
        """Halt, and record `seen_version` for the restore. Return whether this call changed the ledger."""
        while not (control := self.view.control).is_halted or control.min_version <= seen_version:
            halted = msgspec.structs.replace(
                control, is_halted=True, min_version=max(control.min_version, seen_version + 1)
            )
            if await self._write(self.view.require_unchanged(CONTROL_KEY), (CONTROL_KEY, encode_object(halted))):
                return True
        return False

    async def withdraw_versions(self, versions: VersionRanges) -> None:
        """These numbers name no model from now on."""
        while subtract_ranges(versions, lost_versions := self.view.get_lost_versions()):
            *earlier_ranges, last_range = merge_ranges([*lost_versions, *versions])
            losses = [Loss(self.view.control.epoch, *last_range, earlier_ranges=tuple(earlier_ranges))]
            await self._write(self.view.require_unchanged(LOSSES_KEY), (LOSSES_KEY, encode_object(losses)))
