"""One schedule: random requests and faults, then a period without faults in which a version must commit."""

import asyncio
import contextlib
import functools
import logging
import random
import sqlite3
from collections import Counter
from dataclasses import dataclass
from unittest import mock

import numpy as np
from msgspec.structs import replace

from tests.support.interleaving.infrastructure import CERTIFICATE, MemoryDisk, Network, ScheduledMetadataStore
from tests.support.interleaving.invariants import InvariantChecker
from tests.support.interleaving.loop import VirtualLoop
from tests.support.interleaving.replica import (
    FIRST_MANIFEST,
    FIRST_RECORD,
    GENESIS,
    LAYOUT,
    SIGNATURES,
    SimulatedReplica,
)
from volary.codec.sparse import encode_update
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import RefusalError, UnavailableError
from volary.protocol.messages import Head, RollbackRequest, SubmitQuery, Witness
from volary.protocol.roster import Member, Parameters, Role, Roster
from volary.protocol.update import UpdateHeader, compute_update_id
from volary.store.blobs.directory import Blob
from volary.store.ledger.view import CONTROL_KEY, Control

BUFFER_SIZE = 2
ACTION_COUNT = 60
MEAN_ACTION_INTERVAL = 0.02
MAX_COMMIT_GAP_SECONDS = 60.0

_TRAINER_IDS = [f"bank{index}/trainer" for index in range(BUFFER_SIZE + 1)]
_REPLICA_IDS = [f"store{index}/replica" for index in range(3)]
_PAYLOADS = [encode_update(LAYOUT, np.eye(LAYOUT.size, dtype=np.float32)[index]) for index in range(4)]
_FINGERPRINTS = (compute_hash(CERTIFICATE),)
_MEMBERS = {
    "operator/admin": Member(Role.ADMIN, _FINGERPRINTS),
    **{name: Member(Role.TRAINER, _FINGERPRINTS) for name in _TRAINER_IDS},
    **{
        name: Member(Role.REPLICA, _FINGERPRINTS, f"https://127.0.0.1:1{index}", f"https://127.0.0.1:2{index}")
        for index, name in enumerate(_REPLICA_IDS)
    },
}
_REQUIRED_ACTIONS = {"submit_update": 8, "advance_chain": 6, "poll_ledger": 2}
_OPTIONAL_ACTIONS = {
    "retry_update": 4,
    "find_outcome": 2,
    "collect_payloads": 6,
    "repair_payloads": 1,
    "change_roster": 3,
    "change_pins": 2,
    "present_witness": 1,
    "halt_or_resume": 2,
    "destroy_payload": 2,
    "crash_replica": 1,
    "roll_back": 0.5,
}
"""Each schedule enables a random subset, so that the enabled ones are dense enough to meet each other."""
_ACTIONS_BY_SLOW_TRANSACTION = {
    "submit": ("retry_update", "collect_payloads", "change_roster"),
    "seal": (),
    "amend": ("destroy_payload", "retry_update"),
    "commit": ("destroy_payload",),
    "roster": ("change_roster",),
    "pins": ("change_pins",),
    "control": ("halt_or_resume",),
    "rollback": ("roll_back", "change_pins"),
}
"""Each schedule delays one type of transaction, and enables the actions that cause or race with it."""
_SERIAL_ACTIONS = ("advance_chain", "poll_ledger", "collect_payloads", "repair_payloads")
"""A replica runs each of these in one loop."""


@dataclass(frozen=True)
class ScheduleResult:
    seed: int
    violation: str | None
    counts: Counter
    comparisons: set
    decisive_comparisons: set


def run_schedule(seed, removed_comparison=None):
    """The same seed gives the same run, if PYTHONHASHSEED is the same."""
    schedule = Schedule(seed, removed_comparison)
    random.seed(seed)
    with contextlib.ExitStack() as stack:

        @functools.cache
        def open_database(_):
            return stack.enter_context(contextlib.closing(sqlite3.Connection(":memory:")))

        replacements = {
            "time.monotonic": schedule.loop.time,
            "time.time": schedule.loop.time,
            "secrets.token_bytes": schedule.rng.randbytes,
            "sqlite3.connect": lambda path, **_: open_database(path),
            "volary.store.submit.payload_repair.REUPLOAD_GRACE_SECONDS": schedule.rng.choice([0.0, 0.05]),
            "volary.store.submit.payload_repair.DEFERRAL_GRACE_SECONDS": -1.0,
        }
        for target, replacement in replacements.items():
            stack.enter_context(mock.patch(target, replacement))
        logging.disable()
        stack.callback(logging.disable, logging.NOTSET)
        schedule.loop.run_until_complete(schedule.run())
    schedule.counts["event"] = schedule.loop.event_count
    comparisons = (schedule.metadata.comparisons, schedule.metadata.decisive_comparisons)
    return ScheduleResult(seed, schedule.checker.violation, schedule.counts, *comparisons)


class Schedule:
    def __init__(self, seed, removed_comparison):
        self.rng = rng = random.Random(seed)
        self.counts = Counter()
        self.loop = VirtualLoop(rng, self._draw_delay)
        self.checker = InvariantChecker(self.counts)
        self.network = Network(self.loop, rng, self.counts)
        self.network.timeout_probability = rng.choice([0.0, 0.02, 0.1])
        self.metadata = ScheduledMetadataStore(self.network, rng, self.checker, self.counts, removed_comparison)
        self.metadata.stale_read_probability = rng.choice([0.0, 0.5])
        self.has_faulty_steps = rng.random() < 0.5
        self.step_results = {}
        self.disks = {name: MemoryDisk(self._record_deletion) for name in _REPLICA_IDS}
        self.checker.disks = list(self.disks.values())
        self._pause_probability = rng.choice([0.01, 0.04, 0.1])
        self.metadata.slow_transaction_type, focus_actions = rng.choice(list(_ACTIONS_BY_SLOW_TRANSACTION.items()))
        self._weights = _REQUIRED_ACTIONS | {
            name: weight for name, weight in _OPTIONAL_ACTIONS.items() if name in focus_actions or rng.random() < 0.35
        }
        self._replicas = {}
        self._updates = []
        self._witness = Witness()

    def _draw_delay(self):
        """Heavy-tailed: a pause outlasts several versions."""
        return self.rng.expovariate(4 if self.rng.random() < self._pause_probability else 250)

    def _record_deletion(self, update_ids):
        self.counts["unreferenced_deletion"] += sum(not self.checker.is_saved(name) for name in update_ids)
        self.checker.check_payloads(update_ids)

    def is_running(self, member_id):
        return self._replicas[member_id].process.is_alive

    async def run(self):
        parameters = Parameters(BUFFER_SIZE, 0, self.rng.choice([0, 1, 2]), "mean")
        roster = encode_object(SIGNATURES.sign(Roster(0, None, parameters, _MEMBERS)))
        self._first_roster_hash = compute_hash(roster)
        for member_id, disk in self.disks.items():
            objects = (GENESIS, FIRST_RECORD, FIRST_MANIFEST, roster)
            disk.write_blobs(Blob(BlobKind.CHAIN, compute_hash(data), data) for data in objects)
            self._start_replica(member_id)
        for name in self.rng.choices(list(self._weights), list(self._weights.values()), k=ACTION_COUNT):
            await asyncio.sleep(self.rng.expovariate(1 / MEAN_ACTION_INTERVAL))
            if self.checker.violation is None:
                self._start_action(name)
        await self._check_liveness()
        for replica in self._replicas.values():
            replica.process.kill()

    async def _check_liveness(self):
        """Promise 5: with exactly K trainers, a version that merges something commits in time."""
        checker = self.checker
        self._pause_probability = self.network.timeout_probability = self.metadata.stale_read_probability = 0.0
        self.metadata.slow_transaction_type = None
        start_time, merging_version, interval = self.loop.time(), checker.merging_version, MEAN_ACTION_INTERVAL
        while checker.merging_version == merging_version and checker.violation is None:
            checker.require(self.loop.time() - start_time < MAX_COMMIT_GAP_SECONDS, "K trainers commit within 60 s")
            await asyncio.sleep(interval := interval * 1.15)
            self._start_action("resume_store" if checker.control.is_halted else "submit_fresh_updates")
            self._start_action("advance_chain")

    def _start_replica(self, member_id):
        self._replicas[member_id] = replica = SimulatedReplica(member_id, self)
        self._start_task(replica, replica.catch_up(self._first_roster_hash))

    def _start_task(self, replica, coroutine):
        task = self.loop.create_task(coroutine, context=replica.process.context.copy())
        task.add_done_callback(_raise_unexpected_error)
        return task

    def _start_action(self, name):
        replicas = [
            replica
            for replica in self._replicas.values()
            if replica.process.is_alive and replica.publisher.is_caught_up and name not in replica.running_actions
        ]
        if replicas:
            replica = self.rng.choice(replicas)
            task = self._start_task(replica, getattr(self, f"_{name}")(replica))
            if name in _SERIAL_ACTIONS:
                replica.running_actions.add(name)
                task.add_done_callback(lambda _: replica.running_actions.remove(name))
            elif self.rng.random() < self.network.timeout_probability:
                self.loop.call_later(self._draw_delay(), task.cancel)

    def _list_idle_trainers(self, trainer_ids):
        pending_trainers = {trainer for trainer, _, _ in self.checker.pending.values()}
        return [trainer for trainer in trainer_ids if trainer not in pending_trainers]

    def _create_update(self, trainer, sequence_step, base_version, payload):
        previous = self.checker.inbox.get(trainer)
        sequence = max(1, (previous.sequence if previous else 0) + sequence_step)
        self._updates.append((UpdateHeader(trainer, sequence, base_version, compute_hash(payload)), payload))
        return self._updates[-1]

    async def _submit_update(self, replica):
        """Mostly admissible. It may conflict with an update of the same trainer that is still in progress."""
        rng, checker = self.rng, self.checker
        trainer = rng.choice((rng.random() < 0.9 and self._list_idle_trainers(_TRAINER_IDS)) or _TRAINER_IDS)
        max_staleness = checker.roster.parameters.max_staleness
        staleness = rng.choice([0, 0, 0, 0, max_staleness, max_staleness, max_staleness, max_staleness + 1, -1])
        base_version = max(0, checker.head_version - staleness)
        sequence_step = rng.choices([1, 0, 2], [20, 1, 1])[0]
        await self._send_update(
            replica, *self._create_update(trainer, sequence_step, base_version, rng.choice(_PAYLOADS))
        )

    async def _submit_fresh_updates(self, replica):
        trainer_ids = list(self.checker.roster.select_members(Role.TRAINER))[:BUFFER_SIZE]
        for trainer in self._list_idle_trainers(trainer_ids):
            update = self._create_update(trainer, 1, self.checker.head_version, _PAYLOADS[0])
            self._start_task(replica, self._send_update(replica, *update))

    async def _retry_update(self, replica):
        """Send a recent update again, or one whose payload `replica` reports as missing."""
        missing_ids = replica.outcomes.missing_since
        updates = [
            update for update in self._updates[-12:] if missing_ids and compute_update_id(update[0]) in missing_ids
        ]
        if self._updates:
            self.counts["retry"] += 1
            await self._send_update(replica, *self.rng.choice(updates or self._updates[-5:]))

    async def _send_update(self, replica, header, payload):
        checker, update_id = self.checker, compute_update_id(header)
        was_saved, roster_hash = checker.is_saved(update_id), checker.roster_hash
        query = SubmitQuery(header.sequence, header.base_version, header.payload_hash, len(payload))
        receive_payload = functools.partial(asyncio.sleep, self._draw_delay(), payload)
        try:
            acknowledgement = await replica.submissions.submit_update(update_id, header, query, receive_payload)
        except RefusalError as refusal:
            self.counts["refusal"] += 1
            checker.check_refusal(update_id, header, refusal, was_saved, roster_hash)
        else:
            self.counts["acknowledgement"] += 1
            checker.require(checker.is_saved(update_id), "an acknowledged update is saved")
            self._witness = Witness(self._witness.head, SIGNATURES.sign(acknowledgement))

    async def _find_outcome(self, replica):
        if self._updates:
            update_id = compute_update_id(self.rng.choice(self._updates[-8:])[0])
            initial_progress = self.checker.get_progress(update_id)
            self.checker.check_outcome(await replica.outcomes.find_outcome(update_id), initial_progress)

    async def _advance_chain(self, replica):
        await replica.ledger.refresh_locally()
        await replica.advance_chain()

    async def _poll_ledger(self, replica):
        previous = replica.publisher.publication
        await replica.ledger.refresh(barrier=False)
        await replica.publisher.publish_head()
        self.checker.check_head(replica.publisher.publication.head, previous.head)
        self._witness = Witness(replica.publisher.publication.signed_head, self._witness.acknowledgement)

    async def _collect_payloads(self, replica):
        for _ in range(2):
            await replica.collector.collect_payloads()

    async def _repair_payloads(self, replica):
        await replica.repair.repair_pending_payloads()

    async def _change_roster(self, replica):
        """Revoke a trainer, add it again, or change S."""
        roster = self.checker.roster
        roster = replace(roster, number=roster.number + 1, parent=self.checker.roster_hash)
        if self.rng.random() < 0.4:
            roster = replace(roster, parameters=replace(roster.parameters, max_staleness=self.rng.choice([0, 1, 2])))
        else:
            revoked = self.rng.choice(_TRAINER_IDS) if roster.members == _MEMBERS else None
            roster = replace(roster, members={name: member for name, member in _MEMBERS.items() if name != revoked})
        await replica.roster_changes.change_roster(SIGNATURES.sign(roster))

    async def _change_pins(self, replica):
        version = max(1, self.checker.head_version - self.rng.choice([0, 1, 1]))
        await (replica.archive.unpin_version if version in self.checker.pins else replica.archive.pin_version)(version)

    async def _roll_back(self, replica):
        """The restored version may be unpinned meanwhile."""
        head_version = self.checker.head_version
        version = min([*self.checker.pins, max(0, head_version - 1)])
        if self.rng.random() < 0.5:
            self._start_task(replica, replica.archive.unpin_version(version))
        new_version = await replica.rollbacks.seal_rollback(RollbackRequest(version, head_version), "operator/admin")
        self.checker.require(
            self.checker.control.rollbacks.get(new_version) == version, "an accepted rollback is sealed"
        )

    async def _present_witness(self, replica):
        await replica.witnesses.check_witness(self._witness)

    async def _halt_or_resume(self, replica):
        """Present a head that the chain lacks, as a client does after the loss of a majority."""
        checker = self.checker
        if checker.control.is_halted and self.rng.random() < 0.7:
            return await self._resume_store(replica)
        checker.is_loss_witnessed = True
        lost_head = Head(checker.control.epoch, max(0, checker.head_version + self.rng.randint(-2, 1)), "0" * 64)
        return await replica.witnesses.check_witness(Witness(SIGNATURES.sign(lost_head)))

    async def _resume_store(self, replica):
        """Lift the halt, so that the schedule continues. A real store needs a restore, which has its own model."""
        if (view := await replica.ledger.refresh()).control.is_halted:
            control = encode_object(Control(rollback_pairs=view.control.rollback_pairs))
            await replica.ledger._write(view.require_unchanged(CONTROL_KEY), (CONTROL_KEY, control))

    async def _destroy_payload(self, _):
        """A fault beyond a minority, which leads to a new upload or an amended seal. One copy may be restored."""
        if self.checker.pending:
            self.checker.destroyed_ids.add(update_id := self.rng.choice(list(self.checker.pending)))
            backup_disk = self.rng.choice(self.checker.disks)
            envelope = backup_disk.read_blob(BlobKind.UPDATE, update_id)
            for disk in self.checker.disks:
                disk.delete_blobs(BlobKind.UPDATE, [update_id])
            if envelope is not None and self.rng.random() < 0.7:
                blob = Blob(BlobKind.UPDATE, update_id, envelope)
                self.loop.call_later(self.rng.expovariate(5), backup_disk.write_blobs, [blob])

    async def _crash_replica(self, replica):
        self.counts["crash"] += 1
        replica.process.kill()
        self.loop.call_later(self.rng.expovariate(10), self._start_replica, replica.member_id)


def _raise_unexpected_error(task):
    """Any other error would end a real replica."""
    if not task.cancelled() and not isinstance(task.exception(), RefusalError | UnavailableError):
        task.result()
