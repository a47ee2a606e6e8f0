"""What one etcd process leaves in shared memory for the next one. No revert of the volume includes it.

Invariant: a barrier is read back only in the same boot, and for a log that has all that its process has disclosed.
"""

import contextlib
import copy
import dataclasses
import os
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from volary.files import create_directory
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.roster import Signed
from volary.store.etcd_proxy.log_mark import SLOTS_SIZE, WalOffset, decode_slots, encode_slots
from volary.store.supervisor.gate import LastBarrier

SHARED_MEMORY_DIRECTORY = Path("/dev/shm")

_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_PREFIX = "volary-run-"
_SIZE = 4096
"""One page, which is allocated at once, so no later write can fail for lack of space."""
_MAX_AGE_SECONDS = 600


class _State(msgspec.Struct, frozen=True):
    run_id: str
    """Also in the directory's marker. The WAL only grows within a run, so its size identifies its content."""
    boot_id: str
    barrier: LastBarrier | None


class RunRecord:
    """`descriptor` is for `LogMark`."""

    def __init__(self, descriptor: int, run_id: str, boot_id: str) -> None:
        self.descriptor = descriptor
        self._run_id = run_id
        self._boot_id = boot_id
        self._barrier: LastBarrier | None = None

    def save_start_times(self, start_times: dict[str, float]) -> None:
        self.save_barrier(self._barrier and dataclasses.replace(self._barrier, start_times=start_times))

    def save_barrier(self, barrier: LastBarrier | None) -> None:
        self._barrier = copy.deepcopy(barrier)
        data = msgspec.json.encode(_State(self._run_id, self._boot_id, barrier))
        os.pwrite(self.descriptor, data.ljust(_SIZE - SLOTS_SIZE), SLOTS_SIZE)


def get_record_path(initial_roster: Signed, epoch: int, member_id: str) -> Path:
    """The arguments identify the member among those of all stores."""
    return SHARED_MEMORY_DIRECTORY / (_PREFIX + compute_hash(encode_object((initial_roster, epoch, member_id)))[:32])


def save_last_run(path: Path, run_id: str) -> None:
    """`path` is beside the key, so a run that has another /dev/shm, as in a container, invalidates the record too."""
    with contextlib.suppress(OSError):
        path.unlink(missing_ok=True)
        create_directory(path.parent)
        path.write_text(run_id)


def is_last_run(path: Path, run_id: str) -> bool:
    with contextlib.suppress(OSError):
        return os.access(path.parent, os.W_OK) and path.read_bytes() == run_id.encode()
    return False


def read_last_barrier(path: Path, run_id: str, log_end: WalOffset) -> LastBarrier | None:
    """Return the last barrier of the run `run_id`, if its log must have reached no more than `log_end`.

    A read-only record proves nothing, since a later run could not have replaced it.
    """
    with (
        contextlib.suppress(OSError, msgspec.DecodeError),
        open(os.open(path, os.O_RDWR | os.O_NOFOLLOW | os.O_NONBLOCK), "rb") as file,
    ):
        if os.fstat(file.fileno()).st_uid == os.geteuid():
            data = file.read()
            state = msgspec.json.decode(data[SLOTS_SIZE:], type=_State)
            if (state.run_id, state.boot_id) == (run_id, _BOOT_ID_PATH.read_text()) and decode_slots(data) <= log_end:
                return state.barrier
    return None


@contextlib.contextmanager
def create_run_record(path: Path, run_id: str, log_end: WalOffset) -> Iterator[RunRecord | None]:
    """Replace the previous record. Yield None without shared memory: each restart then counts as a reboot."""
    with contextlib.ExitStack() as stack:
        record = None
        with contextlib.suppress(OSError):
            path.unlink(missing_ok=True)
            _delete_old_records()
            descriptor = os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY, 0o600)
            stack.callback(os.close, descriptor)
            os.pwrite(descriptor, encode_slots(log_end).ljust(_SIZE), 0)
            record = RunRecord(descriptor, run_id, _BOOT_ID_PATH.read_text())
        yield record


def _delete_old_records() -> None:
    for path in SHARED_MEMORY_DIRECTORY.glob(f"{_PREFIX}*"):
        with contextlib.suppress(OSError):
            if time.time() - path.lstat().st_mtime > _MAX_AGE_SECONDS:
                path.unlink()
