"""Keeps a `volary train` that will be refused from changing the holdout split of the one that runs."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from volary.files import lock_directory
from volary.fraud.records.split_state import SPLIT_FILE_NAME
from volary.trainer.state import StateDirectory


def lock_split(state_directory: Path) -> contextlib.AbstractContextManager[None]:
    """Exclude every other `volary train`, also while it reads its data before its first start.

    The trainer's own `lock` cannot serve: without a split beside it, that file means that the split was lost.
    """
    return lock_directory(state_directory, "state_directory", "trainer", f"{SPLIT_FILE_NAME}.lock")


@contextlib.contextmanager
def lock_existing_state(state_directory: Path, member_id: str, genesis_hash: str) -> Iterator[None]:
    """Raise InputError if the directory is another member's or chain's, or a trainer without `lock_split` has it."""
    with contextlib.ExitStack() as stack:
        if (state_directory / "lock").exists():
            directory = stack.enter_context(contextlib.closing(StateDirectory(state_directory, member_id)))
            directory.check_genesis(genesis_hash)
        yield
