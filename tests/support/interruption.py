"""Interrupts a command before and after each of its file writes."""

import os
import threading
from unittest import mock


class Interruption(BaseException):
    pass


def run_interrupted(run_command, step_index):
    """Raise Interruption in this thread's fsync call `step_index`. Return False if `run_command` makes fewer calls."""
    thread, fsync, call_count = threading.current_thread(), os.fsync, 0

    def fsync_or_interrupt(descriptor):
        nonlocal call_count
        if threading.current_thread() is thread:
            call_count += 1
            if call_count > step_index:
                raise Interruption
        fsync(descriptor)

    with mock.patch("os.fsync", fsync_or_interrupt):
        try:
            run_command()
        except Interruption:
            return True
    return False
