"""The admin's part of a restore: selects the surviving history, and signs the epoch that continues it."""

import asyncio
import functools
import secrets
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from volary.aggregation.step import StepResult
from volary.aggregator.recomputation import list_entries
from volary.aggregator.worker import compute_version
from volary.codec.snapshot import describe_snapshot, split_chunks
from volary.configuration import Credentials
from volary.identity.certificates import read_fingerprint
from volary.identity.pem import load_authority
from volary.identity.roster import check_roster, compute_roster_digest
from volary.identity.signatures import Signer, Verifier, sign_epoch
from volary.operations.admin_log import AdminLog, is_admin_log
from volary.operations.history_selection import check_files_readable, ignore_unused_epochs, open_sources, select_history
from volary.operations.lost_pins import describe_lost_rollbacks, select_pins
from volary.operations.roster_sources import collect_rosters, list_admin_fingerprints
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Rollback, Seal, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import InputError, IntegrityError
from volary.protocol.messages import SealedBuffer
from volary.protocol.participation import select_participation
from volary.protocol.roster import Epoch, Role, Roster
from volary.protocol.update import BufferEntry
from volary.protocol.version_ranges import collect_ranges
from volary.store.commit.rule_adoption import retain_rule_version
from volary.store.recovery.backup import BackupDescription, Participant, create_backup_directory, read_description
from volary.store.recovery.epoch_directory import write_blob, write_history, write_snapshot
from volary.store.recovery.epochs import RosterTree, choose_epoch_number, select_members
from volary.store.recovery.history import History, rank_ledger
from volary.store.recovery.initial_ledger import create_initial_ledger
from volary.store.recovery.ledger_copy import LEDGER_COPY_NAME, write_ledger_copy
from volary.store.recovery.roster_fields import list_differences
from volary.store.recovery.sources import Sources


@dataclass(frozen=True)
class RestoreRequest:
    sources: Sequence[Path]
    """Outputs of `prepare`, backups, copies of data directories, and other admins' `.changes` directories."""
    output: Path
    max_version: int | None = None
    first_version: int | None = None


@dataclass
class RestoreReport:
    epoch: int
    restored_version: int
    last_version: int
    """Its outcomes are kept, also if its parameters are lost."""
    replica_ids: list[str]
    pins: list[int]
    rejected_count: int
    roster_changes: list[str]
    """Relative to the roster of `last_version`."""
    losses: list[str]
    other_admin_ids: list[str]
    unused_epochs: list[int]
    """Installed at a replica, but started according to no source."""


def sign_restore(admin: Credentials, chain_id: str | None, request: RestoreRequest) -> RestoreReport:
    """Write the first data of a new epoch to `request.output`. It contacts no replica."""
    authority = load_authority(admin.authority_certificate.parent)
    chain_id = chain_id or ""
    signer, verifier = Signer(admin, chain_id), Verifier(admin.authority_certificate, chain_id)
    directories = [path for path in request.sources if not is_admin_log(path)]
    own_log = AdminLog.open_chain(admin, chain_id)
    logs = [own_log, *(AdminLog.open_copy(path, admin, chain_id) for path in request.sources if is_admin_log(path))]
    participants = _read_participants(directories, verifier)
    sources = open_sources(directories, chain_id)
    saved = [encode_object(signed) for log in logs for signed in log.read_rosters()]
    unmerged = [encode_object(signed) for log in logs for signed in log.read_unmerged_rosters()]
    reported_names = set(map(compute_hash, set(unmerged).difference(saved)))
    blobs = [*sources.list_saved_rosters(), *saved, *unmerged]
    read_blob = functools.partial(sources.read_blob, BlobKind.CHAIN)
    tree = collect_rosters(blobs, read_blob, verifier).tree
    used_numbers = list(_list_used_numbers(sources, logs))
    unused_epochs = ignore_unused_epochs(sources, tree, request.max_version)
    history, history_losses = select_history(sources, tree, verifier, request.max_version)
    head_roster_hash = history.find_head_roster()
    blobs.append(sources.require_blob(BlobKind.CHAIN, head_roster_hash))
    rosters = collect_rosters(blobs, read_blob, verifier)
    # After a revert, the rosters may have forked since the head. The ledger names the branch that the store was on.
    ledger_name = history.ledger.roster_hash if history.ledger.is_initialized else head_roster_hash
    store_name = ledger_name if rosters.is_descendant(ledger_name, head_roster_hash) else head_roster_hash
    parent_name, base_name = rosters.find_newest_descendant(store_name), rosters.tree.find_base(store_name)
    admin_fingerprints = {
        read_fingerprint(signer.certificate),
        *list_admin_fingerprints(rosters.tree.rosters[base_name]),
    }
    rosters = collect_rosters(blobs, read_blob, verifier, admin_fingerprints)
    base_name = rosters.tree.find_base(store_name)

    unix_time, prepare_times = time.time(), [item.unix_time for item in participants.values()]
    known_numbers = [*used_numbers, *(roster.number for roster in rosters.tree.rosters.values())]
    number = choose_epoch_number(unix_time, prepare_times, known_numbers, request.first_version)
    roster = replace(_create_roster(rosters.tree, base_name, signer, participants), number=number, parent=parent_name)
    # A withdrawn version supplies the parameters only if the admin names it.
    version = history.find_newest_complete_version() if request.max_version is None else request.max_version
    snapshot = describe_snapshot(number, model := history.build_model(version))
    nonces = {member_id: item.nonce for member_id, item in participants.items()}
    parent_hash = history.hashes[history.head_version]
    epoch = Epoch(number, unix_time, parent_hash, snapshot.model_hash, compute_roster_digest(roster), nonces)
    roster = replace(roster, epoch=sign_epoch(epoch, authority.private_key, chain_id))
    signed_rosters = [
        signer.sign(roster),
        *map(rosters.signed_rosters.__getitem__, rosters.tree.list_ancestors(parent_name)),
    ]
    rollback = Rollback(
        version, history.read_manifest(version).record_hash, snapshot.model_hash, signer.identity.member_id
    )
    entries, lost_updates = _select_pending_updates(history)
    result = _compute_first_version(history, roster, encode_object(signed_rosters[0]), rollback, entries)
    pins, lost_pins = select_pins(history, logs)
    if history_losses or lost_pins:
        check_files_readable(sources, [*history_losses, *lost_pins])

    description = BackupDescription(None, collect_ranges([*history.complete_versions, number]))
    with create_backup_directory(request.output, description) as directory:
        write_history(directory, history, [*map(encode_object, signed_rosters), result.record, result.manifest])
        write_blob(directory, BlobKind.DELTA, result.delta)
        write_snapshot(directory, compute_hash(result.manifest), snapshot, split_chunks(model))
        write_ledger_copy(directory / LEDGER_COPY_NAME, create_initial_ledger(history, result.manifest, roster, pins))
        # Before the epoch can start, so that this admin's next one has a higher number even by a wrong clock.
        for signed in signed_rosters:
            own_log.save_roster(signed)
    changes = _describe_roster_changes(rosters.tree.rosters[head_roster_hash], roster)
    epoch_numbers = {item.epoch_number for item in rosters.tree.rosters.values()}
    losses = [*history_losses, *lost_updates, *lost_pins, *describe_lost_rollbacks(history, logs, epoch_numbers)]
    losses += [f"the setting {conflict}" for conflict in rosters.tree.merge_branches(base_name, reported_names)[1]]
    other_admin_ids = sorted(roster.select_members(Role.ADMIN).keys() - {signer.identity.member_id})
    return RestoreReport(
        number,
        version,
        history.head_version,
        sorted(participants),
        pins,
        len(entries),
        changes,
        losses,
        other_admin_ids,
        unused_epochs,
    )


def _describe_roster_changes(old: Roster, new: Roster) -> list[str]:
    """An epoch omits the replicas that did not prepare, and does not revoke them."""
    omitted_ids = old.select_members(Role.REPLICA).keys() - new.members.keys()
    members = {key: member for key, member in old.members.items() if key not in omitted_ids}
    return [*list_differences(replace(old, members=members), new), *(f"omitted {key}" for key in sorted(omitted_ids))]


def _read_participants(directories: Sequence[Path], verifier: Verifier) -> dict[str, Participant]:
    participants: dict[str, Participant] = {}
    for directory in directories:
        if (participant := read_description(directory).participant) is not None:
            try:
                member_id = verifier.verify_certificate(participant.certificate, Role.REPLICA).member_id
            except IntegrityError as error:
                raise InputError(f"{directory}: {error}") from error
            if participants.setdefault(member_id, participant).nonce != participant.nonce:
                raise InputError(f"two sources come from different `prepare` commands of {member_id}; omit the older")
    if not participants:
        raise InputError("no source comes from `volary store restore prepare`; each replica of the new epoch needs one")
    return participants


def _list_used_numbers(sources: Sources, logs: Sequence[AdminLog]) -> Iterator[int]:
    yield from sources.list_committed_versions().values()
    yield from (max(ledger.seal.version, ledger.control.min_version) for ledger in sources.ledgers)
    yield from (number for log in logs for number in (*log.list_pins(), *log.read_rollbacks()))


def _create_roster(tree: RosterTree, base_name: str, signer: Signer, participants: Mapping[str, Participant]) -> Roster:
    admin = signer.identity.member_id, read_fingerprint(signer.certificate)
    roster = select_members(
        tree, base_name, admin, {key: read_fingerprint(item.certificate) for key, item in participants.items()}
    )
    if len(participants) > 1 and not all(item.has_etcd for item in participants.values()):
        raise InputError("an embedded store has exactly one replica")
    for member_id, participant in participants.items():
        if participant.has_etcd and roster.members[member_id].peer_url is None:
            raise InputError(
                f"{member_id} is an embedded store, which has no peer_url; remove [etcd] from its file and prepare it "
                "again, or pass an export to `volary consortium create --model` for a store on etcd"
            )
    check_roster(roster)
    return roster


def _select_pending_updates(history: History) -> tuple[tuple[BufferEntry, ...], list[str]]:
    """Return the acknowledged updates that any ledger lists as pending, and that have no outcome in `history`.

    A version holds one update per trainer, so also return a message for each further one.
    """
    ledgers = [*sorted(history.sources.ledgers, key=rank_ledger), history.ledger]
    # A lost record may hold the outcome of an update that an earlier ledger lists.
    ledgers = [ledger for ledger in ledgers if ledger.head.version >= max(history.lost_records, default=0)]
    entries = [entry.update for ledger in ledgers for entry in ledger.pending.values()]
    update_ids = {entry.update_id for entry in entries}
    for *_, record in history.iterate_versions(min(entry.base_version for entry in entries) + 1) if entries else ():
        update_ids.difference_update(entry.update_id for entry in list_entries(decode_object(record, VersionRecord)))
    selected = {entry.trainer: entry for entry in entries if entry.update_id in update_ids}
    update_ids.difference_update(entry.update_id for entry in selected.values())
    losses = {f"the update {entry.update_id} of {entry.trainer}" for entry in entries if entry.update_id in update_ids}
    return tuple(selected.values()), sorted(losses)


def _compute_first_version(
    history: History, roster: Roster, roster_data: bytes, rollback: Rollback, entries: tuple[BufferEntry, ...]
) -> StepResult:
    """It is an ordinary rollback, so every member can recompute it. It rejects `entries` as `rolled_back`."""
    # The epoch keeps the f of its first seal, so that is the one in force, which may be below the roster's.
    ledger = history.ledger
    participation = select_participation(
        roster, ledger.inbox, ledger.seal.max_byzantine_count if ledger.is_initialized else 0
    )
    parameters = participation.parameters
    seal = Seal(
        version=roster.number,
        cut=0,
        seed=secrets.token_bytes(32),
        delta_byte_budget=0,
        roster_hash=compute_hash(roster_data),
        buffer_size=parameters.buffer_size,
        max_byzantine_count=parameters.max_byzantine_count,
        # The step computes staleness from the numbers, which would count the skipped ones.
        max_staleness=roster.number if entries else parameters.max_staleness,
        rule=parameters.rule,
        rule_version=retain_rule_version(ledger, history.read_manifest(history.head_version).seal),
        time=time.time(),
        deferred_ids=participation.waiting_ids or UNSET,
        rollback=rollback,
    )

    async def read_blobs(kind: BlobKind, names: Sequence[str]) -> list[bytes]:
        return [roster_data if name == seal.roster_hash else history.sources.require_blob(kind, name) for name in names]

    return asyncio.run(compute_version(SealedBuffer(history.hashes[history.head_version], seal, entries), read_blobs))
