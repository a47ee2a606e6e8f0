"""Linux system calls that the standard library of Python 3.11 does not expose."""

import ctypes
import os
import signal
from pathlib import Path

_CLONE_NEWNET = 0x40000000
_PR_SET_PDEATHSIG = 1
_PR_SET_NAME = 15
_PR_SET_CHILD_SUBREAPER = 36


def _call_libc(function_name: str, *arguments: object) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), function_name)(*arguments) != 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"{function_name}: {os.strerror(error_number)}")


def create_network_namespace() -> None:
    """Move the calling thread into a new network namespace."""
    _call_libc("unshare", _CLONE_NEWNET)


def join_network_namespace(path: Path) -> None:
    """Move the calling thread into the network namespace that `path` refers to."""
    with path.open("rb") as file:
        _call_libc("setns", file.fileno(), _CLONE_NEWNET)


def exit_with_parent() -> None:
    """Have the kernel send SIGKILL to this process when its parent exits."""
    _call_libc("prctl", _PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))


def adopt_orphans() -> None:
    """Become the parent of every descendant whose own parent exits."""
    _call_libc("prctl", _PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))


def set_process_name(name: str) -> None:
    """Set the name that `top` shows. The kernel keeps 15 bytes."""
    _call_libc("prctl", _PR_SET_NAME, name.encode())
