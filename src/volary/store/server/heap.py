"""Returns free heap pages to the kernel.

Each TLS connection has a 256 KiB buffer. Under connection churn glibc takes these from its heap and keeps the pages,
so that resident memory grows although nothing leaks. See journal/fault-testing.md.
"""

import asyncio
import ctypes

TRIM_INTERVAL = 30.0


async def trim_heap() -> None:
    """Does nothing with a C library other than glibc."""
    if (malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None)) is not None:
        await asyncio.to_thread(malloc_trim, ctypes.c_size_t(0))
