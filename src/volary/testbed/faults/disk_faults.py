"""Faults that delete, restore, corrupt or fill a node's data directory."""

import asyncio
import contextlib
import errno
import os
import shutil
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from volary.protocol.blobs import BlobKind, verify_blob
from volary.protocol.errors import IntegrityError, RefusalError, UnavailableError
from volary.protocol.roster import Role
from volary.store.supervisor.directory import MemberDirectory
from volary.testbed.cluster.nodes import Node
from volary.testbed.faults.fault import Fault, FaultError, wait_for_effect
from volary.testbed.faults.process_faults import hold_paused
from volary.testbed.launch.processes import LaunchError
from volary.testbed.scenario.faults import Kind

_VOLUME_SIZE = 16 * 2**30
"""A limit only: tmpfs takes memory as it is used."""
_FILLER_SIZE = 8 * 2**20
_FILLER_NAME = "filler"
_CORRUPTED_FILE_COUNT = 12
_CORRUPTED_LOG_SIZE = 2**18
_CORRUPTION_STRIDE = 4096
_SLICE_CORRUPTION_SECONDS = 5.0


def _run_command(*command: str | Path) -> None:
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        raise LaunchError(f"`{' '.join(map(str, command))}` failed: {result.stderr.strip()}")


@contextlib.contextmanager
def mount_volumes(nodes: Sequence[Node]) -> Iterator[None]:
    """Give each node a file system of its own, in the launcher's private mount namespace."""
    with contextlib.ExitStack() as stack:
        for node in nodes:
            node.data_directory.mkdir(exist_ok=True)
            _run_command("mount", "-t", "tmpfs", "-o", f"size={_VOLUME_SIZE},mode=700", "volary", node.data_directory)
            stack.callback(_run_command, "umount", "--lazy", node.data_directory)
        yield


def _resize_volume(directory: Path, size: int) -> None:
    _run_command("mount", "--options-mode=ignore", "-o", f"remount,size={size}", "volary", directory)


def _use_free_space(directory: Path) -> None:
    with (directory / _FILLER_NAME).open("ab", buffering=0) as file:
        try:
            while True:
                file.write(bytes(2**16))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise


async def fill_disk(fault: Fault) -> str:
    """Shrink the volume, then take all free space, including any that the node frees later.

    A server must keep running. A trainer may stop with an error, and is restarted afterwards.
    """
    node, directory = fault.node, fault.node.data_directory
    if node.role is Role.TRAINER:
        node.expect_exit()

    async def keep_full() -> None:
        while True:
            _use_free_space(directory)
            await asyncio.sleep(0.1)

    fault.record_start()
    with fault.mark_outage(node):
        _resize_volume(directory, shutil.disk_usage(directory).used + _FILLER_SIZE)
        task = asyncio.create_task(keep_full())
        try:
            await wait_for_effect(lambda: shutil.disk_usage(directory).free == 0, "0 free bytes")
            await fault.wait_for_end()
        finally:
            task.cancel()
            (directory / _FILLER_NAME).unlink(missing_ok=True)
            _resize_volume(directory, _VOLUME_SIZE)
    if node.role is Role.TRAINER:
        await node.kill_process()
        node.start_process()
    return "writes failed with ENOSPC"


def clear_directory(directory: Path) -> int:
    """Return the number of deleted files. The directory itself may be a mount point."""
    file_count = sum(len(names) for _, _, names in os.walk(directory))
    for path in directory.iterdir():
        (shutil.rmtree if path.is_dir() else os.unlink)(path)
    if file_count == 0:
        raise FaultError(f"{directory} was already empty")
    return file_count


async def wipe_disk(fault: Fault) -> str:
    fault.record_start()
    await fault.node.kill_process()
    file_count = await asyncio.to_thread(clear_directory, fault.node.data_directory)
    await fault.wait_for_end()
    fault.node.start_process()
    return f"{file_count} files were deleted"


def _copy_directory(source: Path, destination: Path) -> None:
    _run_command("cp", "--archive", "--sparse=always", "--no-target-directory", source, destination)


async def restore_disk(fault: Fault) -> str:
    """Copy the directory of the paused node, let it run for the duration, then restart it on that copy."""
    node, backup = fault.node, fault.node.data_directory.with_name("backup")
    fault.record_start()
    try:
        async with hold_paused(fault):
            await asyncio.to_thread(_copy_directory, node.data_directory, backup)
        backup_time = time.time()
        await fault.wait_for_end()
        await wait_for_effect(lambda: _count_files_since(node.data_directory, backup_time), "a write after the copy")
        await node.kill_process()
        changed_count = _count_files_since(node.data_directory, backup_time)
        await asyncio.to_thread(clear_directory, node.data_directory)
        await asyncio.to_thread(_copy_directory, backup, node.data_directory)
    finally:
        shutil.rmtree(backup, ignore_errors=True)
    if fault.spec.kind is Kind.ROLLED_BACK_DISK:
        # A block-level rollback preserves the token's inode and times, so the old marker is bound to a new token.
        directory = MemberDirectory(node.data_directory / "etcd")
        directory.write_marker(directory.read_marker())
    node.start_process()
    return f"{changed_count} files lost their newer content"


def _list_files_by_age(directory: Path) -> list[tuple[float, Path]]:
    """Return modification times and paths, the newest last."""
    files = []
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                files.append((Path(parent, name).stat().st_mtime, Path(parent, name)))
    return sorted(files)


def _count_files_since(directory: Path, unix_time: float) -> int:
    return sum(modification_time > unix_time for modification_time, _ in _list_files_by_age(directory))


def _flip_bits(path: Path) -> bool:
    """Flip one bit in every page at the end of the file. Return False if the file is gone or empty."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
        size = os.fstat(file.fileno()).st_size
        for offset in range(size - 1, max(-1, size - _CORRUPTED_LOG_SIZE), -_CORRUPTION_STRIDE):
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
        return size > 0
    return False


async def corrupt_blobs(fault: Fault) -> str:
    if fault.node.role is Role.TRAINER:
        return await _corrupt_checkpoint(fault)
    if fault.node.role is Role.STORAGE:
        return await _corrupt_slices(fault)
    root, list_records = fault.node.data_directory / "blobs", fault.follow_log("deleted a corrupt blob")
    fault.record_start()
    newest = [path for kind in BlobKind for _, path in _list_files_by_age(root / kind)[-_CORRUPTED_FILE_COUNT:]]
    paths = [path for path in newest if path.suffix in ("", ".log") and _flip_bits(path)]
    for path in paths:
        if (kind := BlobKind(path.parent.name)) is not BlobKind.UPDATE:
            try:
                verify_blob(kind, path.name, await fault.probes[fault.node.member_id].get_blob(kind, path.name))
            except IntegrityError as error:
                raise FaultError(f"the replica served corrupt bytes: {error}") from error
            except (RefusalError, UnavailableError):
                continue
    await fault.wait_for_end()
    return f"{len(paths)} files were corrupted, and the replica reported {len(list_records())}"


async def _corrupt_slices(fault: Fault) -> str:
    """The newest slices are those of pending updates, which the next step reads."""
    list_records = fault.follow_log("dropped a corrupt payload")

    def corrupt_newest_log() -> bool:
        if list_records():
            return True
        paths = [path for _, path in _list_files_by_age(fault.node.data_directory) if path.suffix == ".log"]
        for path in paths[-1:]:
            _flip_bits(path)
        return False

    fault.record_start()
    await wait_for_effect(corrupt_newest_log, "a log record of a corrupt slice", _SLICE_CORRUPTION_SECONDS)
    await fault.wait_for_end()
    return f"the node reported {len(list_records())} corrupt records"


async def _corrupt_checkpoint(fault: Fault) -> str:
    path = fault.node.data_directory / "model"
    await wait_for_effect(path.exists, "a model checkpoint")
    fault.record_start()
    await fault.node.kill_process()
    _flip_bits(path)
    await fault.wait_for_end()
    fault.node.start_process()
    return f"the checkpoint of {path.stat().st_size} bytes was corrupted"
