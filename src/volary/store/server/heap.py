"""Returns free heap pages to the kernel.

Each TLS connection has a 256 KiB buffer. Under connection churn glibc takes these from its heap and keeps the pages,
so that resident memory grows although nothing leaks. See journal/fault-testing.md.
"""

import asyncio
import ctypes
import gc
from typing import NoReturn

TRIM_INTERVAL = 30.0


async def trim_heap() -> None:
    """Does nothing with a C library other than glibc."""
    if (malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None)) is not None:
        await asyncio.to_thread(malloc_trim, ctypes.c_size_t(0))


async def collect_garbage_periodically() -> NoReturn:
    """For a storage node, whose few objects make a collection quick.

    A closed connection is a reference cycle with buffers of its largest message, and the collector counts only objects.
    """
    while True:
        await asyncio.sleep(TRIM_INTERVAL)
        gc.collect()
        await trim_heap()
