"""A replica's part in a restore, and its departure from an epoch that has ended.

Invariant: while `restore` exists in the data directory, the replica does not run, and each step can be repeated.
Deleting that file consumes its nonce. No data is deleted: an earlier epoch's files move to `retired-*/`.
"""

import contextlib
import secrets
import shutil
import time
from pathlib import Path

from volary.files import create_directory, list_files, read_file_if_readable, sync_directory, write_file_atomically
from volary.identity.certificates import read_fingerprint
from volary.identity.genesis import read_genesis_directory
from volary.identity.roster import validate_roster_change
from volary.identity.signatures import Signer, Verifier
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import InputError, RefusalError, UnavailableError
from volary.protocol.roster import Roster, Signed
from volary.store.config import StoreConfig
from volary.store.ledger.membership import CANCELLED_NONCE_PREFIX, LATER_ROSTER_NAME, ROSTER_NAME
from volary.store.ledger.roster_files import save_roster
from volary.store.ledger.transactions import Ledger
from volary.store.metadata.sqlite import SQLITE_FILE_NAME
from volary.store.recovery.backup import (
    DESCRIPTION_NAME,
    BackupDescription,
    Participant,
    copy_files,
    create_backup_directory,
    create_layout,
    open_backup,
    replace_damaged_segments,
)
from volary.store.recovery.epochs import check_installation
from volary.store.recovery.history import History
from volary.store.recovery.ledger_copy import LEDGER_COPY_NAME, create_view, read_ledger_copy
from volary.store.segments.directory import link_archive_directory
from volary.store.segments.files import is_segment_intact
from volary.store.supervisor import initialize_member

NONCE_NAME = "restore"
INITIAL_LEDGER_NAME = "initial-ledger"
"""The epoch's first ledger. The replica deletes it once the metadata store has one, so an epoch starts only once."""
_RETIRED_PREFIX = "retired-"
_KEPT_NAMES = ("lock", "ballast", "lost+found", NONCE_NAME, LATER_ROSTER_NAME)


def _read_file_hash(path: Path) -> str | None:
    data = read_file_if_readable(path)
    return None if data is None else compute_hash(data)


def _read_nonce(directory: Path) -> str | None:
    return _read_file_hash(directory / NONCE_NAME)


def check_can_serve(directory: Path) -> None:
    if (directory / DESCRIPTION_NAME).is_file():
        raise InputError(f"data_directory {directory} is a backup, which cannot serve; see `volary store restore`")
    if (directory / NONCE_NAME).exists():
        raise InputError(
            f"data_directory {directory} awaits a restore: run `volary store restore install`, or `cancel` to keep "
            "the current epoch"
        )


def prepare_restore(config: StoreConfig, path: Path) -> None:
    """Fence the replica, and write its nonce and its surviving data to `path`. The caller holds the lock."""
    directory = config.data_directory
    if (directory / DESCRIPTION_NAME).is_file():
        check_can_serve(directory)
    is_new = _read_nonce(directory) is None
    data = secrets.token_bytes(32)
    nonce = _read_nonce(directory) or compute_hash(data)
    participant = Participant(nonce, Signer(config.credentials).certificate, config.etcd is not None, time.time())
    # An interrupted move may have separated a database from its log.
    for label in filter(None, [nonce, _read_file_hash(directory / LATER_ROSTER_NAME)]):
        if list_files(directory, f"{_RETIRED_PREFIX}{label[:16]}.partial"):
            _retire_files(directory, label[:16])
    directories = [directory, *list_files(directory, f"{_RETIRED_PREFIX}*")]
    with create_backup_directory(path, description := BackupDescription(participant)) as staging:
        description.unreadable_paths = copy_files(
            directories, staging, archive_directory=config.archive_directory, includes_log_tail=True
        )
        if is_new:
            write_file_atomically(directory / NONCE_NAME, data)


def cancel_restore(config: StoreConfig) -> None:
    """No epoch that names this replica's nonce can start afterwards."""
    directory = config.data_directory
    if (nonce := _read_nonce(directory)) is None:
        raise InputError(f"data_directory {directory} awaits no restore")
    if list_files(directory, f"{_RETIRED_PREFIX}{nonce[:16]}*"):
        raise InputError("the installation has begun; run `volary store restore install` again")
    (directory / NONCE_NAME).rename(directory / f"{CANCELLED_NONCE_PREFIX}{nonce}")
    sync_directory(directory)


def install_epoch(config: StoreConfig, path: Path) -> Roster:
    """Replace the replica's data with the output of `volary store restore sign`. The caller holds the lock.

    It changes nothing if that epoch is installed.
    """
    directory, history, signer = config.data_directory, open_backup(path), Signer(config.credentials)
    roster_data, roster = _verify_epoch(config, path, history)
    assert roster.epoch
    nonce, member_id = _read_nonce(directory), signer.identity.member_id
    if nonce is None and _is_installed(directory, roster.number):
        return roster
    check_installation(roster.epoch, member_id, nonce, time.time())
    assert nonce is not None
    if read_fingerprint(signer.certificate) not in roster.members[member_id].fingerprints:
        raise InputError(f"the certificate of {member_id} has changed since `volary store restore prepare`")
    _check_paths(config, path)
    for segment, [segment_path] in history.sources.segments.paths.items():
        if not is_segment_intact(segment_path, segment):
            raise InputError(f"{segment_path} is damaged; copy the output of `volary store restore sign` again")
    _retire_files(directory, nonce[:16])
    for partial_path in _list_data_files(directory):
        _delete_file(partial_path)
    create_layout(directory)
    link_archive_directory(directory, config.archive_directory)
    replace_damaged_segments(path, directory)
    copy_files([path], directory)
    save_roster(directory / ROSTER_NAME, roster_data)
    write_file_atomically(directory / INITIAL_LEDGER_NAME, (directory / LEDGER_COPY_NAME).read_bytes())
    if config.etcd is None:
        write_file_atomically(directory / SQLITE_FILE_NAME, b"")
    else:
        initialize_member(config)
    _delete_file(directory / LATER_ROSTER_NAME)
    _delete_file(directory / NONCE_NAME)
    return roster


def _is_installed(directory: Path, epoch_number: int) -> bool:
    """An installation may be interrupted after it has consumed its nonce."""
    content = read_ledger_copy(directory / LEDGER_COPY_NAME)
    return content is not None and create_view(content).control.epoch == epoch_number


def _verify_epoch(config: StoreConfig, path: Path, history: History) -> tuple[bytes, Roster]:
    genesis = read_genesis_directory(config.genesis_directory)
    if history.genesis != genesis.genesis:
        raise InputError(f"{path} holds another model than genesis_directory {config.genesis_directory}")
    manifest, ledger = history.read_manifest(history.head_version), history.ledger
    error = InputError(f"{path} is not a complete output of `volary store restore sign`")
    if manifest.seal is None or manifest.rollback is None or ledger.head.hash != history.hashes[manifest.version]:
        raise error
    data = history.sources.require_blob(BlobKind.CHAIN, manifest.seal.roster_hash)
    signed = decode_object(data, Signed)
    if not decode_object(signed.body, Roster).is_epoch_start:
        raise error
    verifier = Verifier(config.credentials.authority_certificate, genesis.signed_roster.chain_id)
    try:
        roster = validate_roster_change(None, None, signed, verifier)
    except RefusalError as refusal:
        raise InputError(f"{path}: {refusal.message}") from refusal
    assert roster.epoch
    if (
        not roster.epoch.is_first_version(manifest)
        or (ledger.roster_hash, ledger.control.epoch) != (manifest.seal.roster_hash, roster.number)
        or not history.complete_versions >= {manifest.version, *ledger.saved_pins}
        or history.find_wrong_versions()
    ):
        raise error
    return data, roster


def _check_paths(config: StoreConfig, path: Path) -> None:
    credentials = config.credentials
    for other in (path, config.genesis_directory, credentials.private_key, credentials.certificate):
        if other.resolve().is_relative_to(config.data_directory.resolve()):
            raise InputError(f"{other} is inside data_directory, whose content a restore replaces; move it")


async def start_installed_epoch(directory: Path, ledger: Ledger) -> None:
    """Raise UnavailableError if the metadata store is empty, and this replica has no unused initial ledger."""
    if not ledger.view.is_initialized:
        if (content := read_ledger_copy(directory / INITIAL_LEDGER_NAME)) is None:
            raise UnavailableError("the ledger of this epoch is empty; if no replica has it, restore the store again")
        await ledger.start_epoch(create_view(content))
    _delete_file(directory / INITIAL_LEDGER_NAME)


def leave_ended_epoch(directory: Path) -> None:
    """If the replica has seen the roster of a later epoch, make it an empty disk that knows only that roster."""
    if (data := read_file_if_readable(directory / LATER_ROSTER_NAME)) is not None:
        _retire_files(directory, compute_hash(data)[:16])
        save_roster(directory / ROSTER_NAME, data)
        _delete_file(directory / LATER_ROSTER_NAME)


def _list_data_files(directory: Path) -> list[Path]:
    paths = list_files(directory, "*")
    return [path for path in paths if path.name not in _KEPT_NAMES and not path.name.startswith(_RETIRED_PREFIX)]


def _retire_files(directory: Path, label: str) -> None:
    """Do nothing if an earlier call with `label` has finished."""
    if (target := directory / f"{_RETIRED_PREFIX}{label}").exists():
        return
    create_directory(staging := target.with_suffix(".partial"))
    for path in _list_data_files(directory):
        path.rename(staging / path.name)
    sync_directory(staging)
    staging.rename(target)
    sync_directory(directory)


def _delete_file(path: Path) -> None:
    with contextlib.suppress(FileNotFoundError):
        shutil.rmtree(path) if path.is_dir() and not path.is_symlink() else path.unlink()
    sync_directory(path.parent)
