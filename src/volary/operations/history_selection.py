"""Decides which of the surviving versions a restore continues from.

Invariant: unless the admin names a version, no single replica can supply one. The chain ends at a version that a quorum
has certified, and every snapshot of it agrees with the deltas.
"""

import contextlib
from collections.abc import Iterator, Sequence
from pathlib import Path

from volary.identity.signatures import Verifier
from volary.protocol.encoding import decode_object
from volary.protocol.errors import InputError, IntegrityError
from volary.protocol.quorum import Quorum
from volary.protocol.roster import Signed
from volary.protocol.statements import StepStatement
from volary.protocol.version_ranges import collect_ranges, format_ranges, subtract_ranges
from volary.store.ledger.view import LedgerHead
from volary.store.recovery.backup import read_description
from volary.store.recovery.epochs import RosterTree
from volary.store.recovery.history import History
from volary.store.recovery.sources import Sources, find_genesis_hash


def open_sources(directories: Sequence[Path], chain_id: str) -> Sources:
    directories_by_genesis = {name: path for path in directories if (name := find_genesis_hash(path))}
    if len(directories_by_genesis) > 1:
        raise InputError(f"{' and '.join(map(str, directories_by_genesis.values()))} hold different models")
    sources = Sources(directories, verifies_records=True)
    if (chain_ids := set(_list_chain_ids(sources))) and chain_id not in chain_ids:
        raise InputError(
            f"the sources have chain_id {min(chain_ids)!r}, not {chain_id!r}; pass the admin's file of their model"
        )
    return sources


def _list_chain_ids(sources: Sources) -> Iterator[str]:
    for data in sources.list_saved_rosters():
        with contextlib.suppress(IntegrityError):
            yield decode_object(data, Signed).chain_id


def select_history(
    sources: Sources, tree: RosterTree, verifier: Verifier, max_version: int | None
) -> tuple[History, list[str]]:
    """Return the history, and a description of what it lacks."""
    losses: list[str]
    if max_version is not None:
        history, losses = History(sources, max_version=max_version), []
    elif not any(roster.requires_certificates for roster in tree.rosters.values()):
        history, losses = History(sources), []
    else:
        history, losses = _select_certified_history(sources, tree, verifier)
    if not history.complete_versions:
        check_files_readable(sources, ["every version"])
    if wrong_versions := history.find_wrong_versions():
        raise IntegrityError(
            f"the snapshots of {format_ranges(collect_ranges(wrong_versions))} differ from the chain; find the wrong "
            "source with `volary audit --backup`"
        )
    return history, [*_describe_losses(history, max_version), *losses]


def _select_certified_history(sources: Sources, tree: RosterTree, verifier: Verifier) -> tuple[History, list[str]]:
    roster_numbers = {
        ledger.head: number
        for ledger in sources.ledgers
        if (number := _find_certifying_roster(ledger.head, sources, tree, verifier)) is not None
    }
    # The replicas of an old roster, such as a sole founder, could certify a branch of their own.
    names = [
        head.hash
        for head, number in roster_numbers.items()
        if not any(other.version < head.version and number < roster_numbers[other] for other in roster_numbers)
    ]
    newest = History(sources)
    if newest.hashes[newest.head_version] in names:
        return newest, []
    advice = f"`--version {newest.head_version}` accepts it, if you trust the sources"
    try:
        history = History(sources, names)
    except InputError as error:
        message = f"version {newest.head_version} is the newest, but no source has a quorum's certificate for it"
        raise InputError(f"{message}; {advice}") from error
    return history, [f"version {newest.head_version}, for which no source has a quorum's certificate; {advice}"]


def find_certified_version(history: History, tree: RosterTree, verifier: Verifier) -> int:
    """Return the newest version of `history` that no single replica can have forged."""
    if not any(roster.requires_certificates for roster in tree.rosters.values()):
        return history.head_version
    heads = (
        ledger.head for ledger in history.sources.ledgers if history.hashes.get(ledger.head.version) == ledger.head.hash
    )
    return max(
        (head.version for head in heads if _find_certifying_roster(head, history.sources, tree, verifier) is not None),
        default=0,
    )


def _find_certifying_roster(head: LedgerHead, sources: Sources, tree: RosterTree, verifier: Verifier) -> int | None:
    """Return the number of the roster whose quorum or authority has signed `head`. Version 0 needs neither."""
    if head.version == 0:
        return 0
    if (certificate := head.certificate) and (roster := tree.rosters.get(certificate.roster_hash)):
        with contextlib.suppress(IntegrityError):
            statement = verifier.verify_quorum(certificate.statement, StepStatement, Quorum.from_roster(roster))
            return roster.number if (statement.version, statement.hash) == (head.version, head.hash) else None
    if manifest := sources.read_manifest(head.hash):
        epochs = (roster.epoch for roster in tree.rosters.values() if roster.epoch and roster.is_epoch_start)
        return next((epoch.number for epoch in epochs if epoch.is_first_version(manifest)), None)
    return None


def _describe_losses(history: History, max_version: int | None) -> Iterator[str]:
    restored_version = history.find_newest_complete_version()
    if ranges := subtract_ranges([(restored_version + 1, history.head_version)], history.lost_versions):
        yield f"the parameters of {format_ranges(ranges)}"
    if history.ledger.control.is_halted and (
        versions := [item for item in history.hashes if item > history.ledger.control.epoch and history.is_lost(item)]
    ):
        needs_advice = max_version is None and history.is_lost(history.head_version)
        advice = f"; `--version {history.head_version}` keeps the parameters" if needs_advice else ""
        yield f"the numbers of {format_ranges(collect_ranges(versions))}, which name two models{advice}"
    if (version := history.ledger.head.version) > history.head_version:
        yield f"every version after {history.head_version}, at least up to version {version}"
    heads = {ledger.head for ledger in history.sources.ledgers}
    for version in sorted({head.version for head in heads if history.hashes.get(head.version, head.hash) != head.hash}):
        yield f"another version {version} in one of the sources, which belongs to a second history"


def check_files_readable(sources: Sources, losses: Sequence[str]) -> None:
    """Raise InputError if a read error, which may be transient, can be the cause of `losses`."""
    paths = [path for directory in sources.directories for path in read_description(directory).unreadable_paths]
    if paths := [*paths, *sorted(map(str, sources.reader.unreadable_paths))]:
        raise InputError(
            f"the restore would lose {losses[0]}, and {len(paths)} files were unreadable, such as {paths[0]}; repair "
            "them, or delete them to accept the loss, and run `volary store restore prepare` or `sign` again"
        )
