"""Keeps a lock or a listening port from outliving this process in a forked child, such as a data loader's worker."""

import contextlib
import os
from collections.abc import Iterator

_descriptors: list[int] = []


@contextlib.contextmanager
def close_on_fork(descriptor: int) -> Iterator[None]:
    """Leave the block before closing `descriptor`."""
    _descriptors.append(descriptor)
    try:
        yield
    finally:
        with contextlib.suppress(ValueError):  # A child starts with an empty list.
            _descriptors.remove(descriptor)


def _release_descriptors() -> None:
    """Each number stays open, on the null device, because the child's copy of its owner may still close it."""
    while _descriptors:
        with open(os.devnull, "rb") as null_device:
            os.dup2(null_device.fileno(), _descriptors.pop(), inheritable=False)


os.register_at_fork(after_in_child=_release_descriptors)
