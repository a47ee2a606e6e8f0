"""A file's creation time from statx(2), which `os.stat` does not return on Linux."""

import ctypes
import errno
import os
import struct
from pathlib import Path

_AT_FDCWD = -100
_STATX_BTIME = 0x800
_STATX = struct.Struct("=I76xqI164x")
"""`stx_mask`, and the seconds and nanoseconds of `stx_btime`, in the 256 bytes of `struct statx`."""


def read_birth_time(path: Path) -> int | None:
    """Return nanoseconds of Unix time, or None if the system records no creation time. A read error raises OSError."""
    buffer = ctypes.create_string_buffer(_STATX.size)
    if ctypes.CDLL(None, use_errno=True).statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, buffer) != 0:
        if (number := ctypes.get_errno()) in (errno.ENOSYS, errno.EPERM):  # An old kernel, or a seccomp filter.
            return None
        raise OSError(number, os.strerror(number), str(path))
    mask, seconds, nanoseconds = _STATX.unpack(buffer)
    return int(seconds * 10**9 + nanoseconds) if mask & _STATX_BTIME and seconds else None
