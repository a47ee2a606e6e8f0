# A replica could ignore its cancellation, and never stop

**Found by** a developer (a model), while reading the store for causes of intermittent test failures. It was not observed
in a run.

**Cause.** In Python 3.11, `asyncio.wait_for` discards a cancellation if its operation has just finished. If a replica
was stopped at the exit of a child process, or at the end of its startup chain check, that task continued its loop, and
the shutdown waited for it forever.

**Fix.** Both use `asyncio.timeout`. The store's other calls of `wait_for` are in requests, which end by themselves.

**Test.** `tests/store/test_cancellation.py`. Both tests fail without the fix.
