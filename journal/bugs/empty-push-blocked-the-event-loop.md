# Two empty pushes from one faulty replica stopped any other

**Found by** an independent review of the [control path](../control-path.md), before its release.

**Symptom.** At the second `POST /v1/peer/blobs` without a body, a replica stopped answering, and its memory grew by 30 MB a second.

**Cause.** The handler collected the body with aiohttp's `iter_chunks`. All empty bodies share one reader, which signals its end only once
in a process. After that the iterator yields empty chunks forever, without returning to the event loop.

**Fix.** The handler reads until the first empty chunk. That is the body's end, since the server refuses `Transfer-Encoding`.

**Test.** `test_repeated_push_with_an_empty_body_is_refused` in `tests/operations/test_access.py`.
