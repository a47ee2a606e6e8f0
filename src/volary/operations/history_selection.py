"""Decides which of the surviving versions a restore continues from.

Invariant: unless the admin names a version, no single replica can supply one. The chain ends at a version that a quorum
has certified, and every snapshot of it agrees with the deltas. The head of every ledger is kept or reported as lost.
"""

import contextlib
from collections.abc import Iterator, Sequence
from pathlib import Path

from volary.identity.signatures import Verifier
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest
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
from volary.store.recovery.initial_ledger import is_initial_ledger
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


def ignore_unused_epochs(sources: Sources, tree: RosterTree, max_version: int | None) -> list[int]:
    """Remove from `sources` each epoch that none shows as started, unless only it has the versions that it continues.

    Return their numbers.
    """
    started = [ledger for ledger in sources.ledgers if not is_initial_ledger(ledger)]
    numbers = {ledger.control.epoch for ledger in sources.ledgers}
    numbers.update(roster.epoch_number for roster in tree.rosters.values())
    numbers -= {0, max_version, *(ledger.control.epoch for ledger in started)}
    numbers -= {version for ledger in started for version in ledger.control.rollbacks}
    first_manifests: dict[int, Manifest] = {}
    for name, version in sources.list_committed_versions().items():
        if (manifest := sources.read_manifest(name)) and manifest.seal:
            if (roster := tree.rosters.get(manifest.seal.roster_hash)) and roster.epoch_number != version:
                numbers.discard(roster.epoch_number)
            first_manifests[version] = manifest

    def find_continued_version(version: int) -> int:
        while version in numbers:
            parent = sources.read_manifest(item.parent or "") if (item := first_manifests.get(version)) else None
            version = parent.version if parent and parent.version < version else 0
        return version

    stored_numbers = numbers & {*first_manifests, *(ledger.control.epoch for ledger in sources.ledgers)}
    newest_version = max((ledger.head.version for ledger in started), default=-1)
    unused_numbers = sorted(number for number in stored_numbers if find_continued_version(number) <= newest_version)
    for number in unused_numbers:
        sources.ignore_epoch(number)
    return unused_numbers


def select_history(
    sources: Sources, tree: RosterTree, verifier: Verifier, max_version: int | None
) -> tuple[History, list[str]]:
    """Return the history, and a description of what it lacks."""
    certified_names = _list_certified_heads(sources, tree, verifier)
    if max_version is not None:
        history, losses = _select_named_history(sources, certified_names, max_version), list[str]()
    elif any(roster.requires_certificates for roster in tree.rosters.values()):
        history, losses = _select_certified_history(sources, certified_names)
    else:
        history = History(sources)
        versions = [_find_newest_version(history)]
        losses = [_describe_uncertified_versions(history, item) for item in versions if item > history.head_version]
    if not history.complete_versions:
        check_files_readable(sources, ["every version"])
    if wrong_versions := history.find_wrong_versions():
        raise IntegrityError(
            f"the snapshots of {format_ranges(collect_ranges(wrong_versions))} differ from the chain; find the wrong "
            "source with `volary audit --backup`"
        )
    return history, [*_describe_losses(history, max_version), *losses]


def _list_certified_heads(sources: Sources, tree: RosterTree, verifier: Verifier) -> list[str]:
    """Return their hashes, newest first."""
    roster_numbers = {
        ledger.head: number
        for ledger in sources.ledgers
        if (number := _find_certifying_roster(ledger.head, sources, tree, verifier)) is not None
    }
    # The replicas of an old roster, such as a sole founder, could certify a branch of their own.
    return [
        head.hash
        for head, number in sorted(roster_numbers.items(), key=lambda item: (-item[0].version, item[0].hash))
        if not any(other.version < head.version and number < roster_numbers[other] for other in roster_numbers)
    ]


def _select_named_history(sources: Sources, certified_names: Sequence[str], version: int) -> History:
    committed = sources.list_committed_versions()
    names = [*certified_names, *sorted(committed, key=lambda name: -committed[name])]
    history = History(sources, names, version, accepts_lost_records=True)
    if history.head_version == version - 1 and len(children := _list_complete_children(history)) == 1:
        history = History(sources, [*children, *names], version, accepts_lost_records=True)
    if history.head_version != version:
        check_files_readable(sources, [f"version {version}"])
        raise InputError(
            f"--version is {version}, but no source has exactly one such version with all its ancestors; the newest "
            f"one below it is version {history.head_version}"
        )
    if version not in history.complete_versions:
        check_files_readable(sources, [f"the parameters of version {version}"])
        raise InputError(
            f"--version is {version}, but the sources cannot rebuild its parameters; add a source, or name another "
            f"version; the newest complete one below it is version {history.find_newest_complete_version()}"
        )
    return history


def _list_complete_children(history: History) -> list[str]:
    """A replica stores a version before its commit, which the copy of the ledger may show only a second later."""
    sources = history.sources
    return [
        name
        for name, version in sources.list_children(history.hashes[history.head_version]).items()
        if version == history.head_version + 1
        and (manifest := sources.read_manifest(name))
        and sources.read_blob(BlobKind.CHAIN, manifest.record_hash) is not None
        and history.read_delta(manifest) is not None
    ]


def _find_newest_version(history: History) -> int:
    return history.head_version + bool(_list_complete_children(history))


def _describe_uncertified_versions(history: History, version: int) -> str:
    """`version` is the newest in any source. Its ancestors were committed."""
    earlier = f"every version after {history.head_version}, up to " if version > history.head_version + 1 else ""
    cause = "no source has a quorum's certificate"
    return f"{earlier}version {version}, if it was committed: {cause}; {_get_advice(version)}"


def _get_advice(version: int) -> str:
    return f"`--version {version}` accepts it, if you trust the sources"


def _select_certified_history(sources: Sources, names: Sequence[str]) -> tuple[History, list[str]]:
    committed = sources.list_committed_versions()
    history = History(sources, [*names, *committed])
    version = _find_newest_version(history)
    if history.hashes[history.head_version] not in names:
        try:
            history = History(sources, names)
        except InputError as error:
            message = f"version {version} is the newest, but no source has a quorum's certificate for it"
            raise InputError(f"{message}; {_get_advice(version)}") from error
    elif version == history.head_version:
        return history, []
    return history, [_describe_uncertified_versions(history, version)]


def find_certified_version(history: History, tree: RosterTree, verifier: Verifier) -> int:
    """Return the newest version of `history` that no single replica can have forged."""
    heads = (
        ledger.head for ledger in history.sources.ledgers if history.hashes.get(ledger.head.version) == ledger.head.hash
    )
    return max(
        (head.version for head in heads if _find_certifying_roster(head, history.sources, tree, verifier) is not None),
        default=0,
    )


def are_certificates_required(sources: Sources, tree: RosterTree) -> bool:
    """In an upgraded store, the first certificate is that of the first commit after `require-certificates`."""
    manifests = filter(None, map(sources.read_manifest, sources.list_committed_versions()))
    names = {manifest.seal.roster_hash for manifest in manifests if manifest.seal}
    return any(ledger.head.certificate for ledger in sources.ledgers) or any(
        roster.requires_certificates and (name in names or roster.parent is None)
        for name, roster in tree.rosters.items()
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
    if history.lost_records:
        yield f"the outcomes in {format_ranges(collect_ranges(history.lost_records))}, whose records are in no source"
    if (best := history.ledger.evaluation.get_status().best) and best.version not in history.complete_versions:
        yield f"the best version, {best.version}"
    ledgers = history.sources.ledgers
    epoch = max((ledger.control.epoch for ledger in ledgers), default=0)
    if any(ledger.control.is_halted and ledger.control.epoch == epoch for ledger in ledgers) and (
        versions := [item for item in history.hashes if item > epoch and history.is_lost(item)]
    ):
        needs_advice = max_version is None and history.is_lost(history.head_version)
        advice = f"; `--version {history.head_version}` keeps the parameters" if needs_advice else ""
        yield f"the numbers of {format_ranges(collect_ranges(versions))}, which name two models{advice}"
    last_versions: dict[int, int] = {}
    heads = {ledger.head for ledger in ledgers}
    for head in sorted([*heads, *_list_branch_ends(history.sources)], key=lambda head: head.version):
        common_version = history.find_common_version(head)
        if common_version < head.version and (head in heads or common_version < history.head_version):
            last_versions[common_version] = head.version
    for common_version, version in sorted(last_versions.items()):
        if common_version == history.head_version:
            yield f"every version after {common_version}, at least up to version {version}"
        else:
            yield (
                f"every version after {common_version}, up to version {version}, of a second history in one of the "
                f"sources; `--version {version}` selects that history, unless this one has the number too"
            )


def _list_branch_ends(sources: Sources) -> list[LedgerHead]:
    """Return the committed versions without a committed successor. Their ledger may be damaged."""
    versions = sources.list_committed_versions()
    parent_names = {manifest.parent for manifest in map(sources.read_manifest, versions) if manifest}
    return [LedgerHead(version, name, 0) for name, version in versions.items() if name not in parent_names]


def check_files_readable(sources: Sources, losses: Sequence[str]) -> None:
    """Raise InputError if a read error, which may be transient, can be the cause of `losses`."""
    paths = [path for directory in sources.directories for path in read_description(directory).unreadable_paths]
    if paths := [*paths, *sorted(map(str, sources.reader.unreadable_paths))]:
        raise InputError(
            f"the restore would lose {losses[0]}, and {len(paths)} files were unreadable, such as {paths[0]}; repair "
            "them, or delete them to accept the loss, and run `volary store restore prepare` or `sign` again"
        )
