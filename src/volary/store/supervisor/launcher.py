"""`launcher.py PARENT_PID PROGRAM ARGUMENT...` becomes PROGRAM, which the kernel kills when its parent ends.

It replaces `preexec_fn`, which can deadlock in a process with threads. It imports only the standard library.
"""

import ctypes
import os
import signal
import sys

_PR_SET_PDEATHSIG = 1

if __name__ == "__main__":
    parent_pid, *command = sys.argv[1:]
    if ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL)) or os.getppid() != int(parent_pid):
        sys.exit("cannot tie this process to its parent")
    # Python ignores these at its start, and PROGRAM would inherit that.
    for signal_number in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(signal_number, signal.SIG_DFL)
    try:
        os.execv(command[0], command)
    except OSError as error:
        print(f"fatal error: cannot run {command[0]}: {error}", file=sys.stderr, flush=True)
        # An exit by a signal counts as an external cause, for which the directory is kept.
        signal.raise_signal(signal.SIGKILL)
