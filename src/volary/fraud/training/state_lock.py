"""Keeps a `volary train` that will be refused from changing the holdout split of the one that runs."""

import contextlib
import fcntl
from collections.abc import Iterator
from pathlib import Path

from volary.files import create_directory
from volary.fraud.records.split_state import SPLIT_FILE_NAME
from volary.protocol.errors import InputError
from volary.trainer.state import StateDirectory


@contextlib.contextmanager
def lock_split(state_directory: Path) -> Iterator[None]:
    """Exclude every other `volary train`, also while it reads its data before its first start.

    The trainer's own `lock` cannot serve: without a split beside it, that file means that the split was lost.
    """
    with contextlib.ExitStack() as stack:
        try:
            create_directory(state_directory)
            file = stack.enter_context((state_directory / f"{SPLIT_FILE_NAME}.lock").open("ab"))
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise InputError(f"state_directory {state_directory} is in use by another trainer") from error
        except OSError as error:
            raise InputError(f"state_directory {state_directory}: {error}") from error
        yield


@contextlib.contextmanager
def lock_existing_state(state_directory: Path, member_id: str, genesis_hash: str) -> Iterator[None]:
    """Raise InputError if the directory is another member's or chain's, or a trainer without `lock_split` has it."""
    with contextlib.ExitStack() as stack:
        if (state_directory / "lock").exists():
            directory = stack.enter_context(contextlib.closing(StateDirectory(state_directory, member_id)))
            directory.check_genesis(genesis_hash)
        yield
