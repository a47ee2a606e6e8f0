# Two silent DNS names blocked every other lookup

**Found by** an independent reviewer of the code (a model).

**Symptom.** With no DNS answer for two of three URLs, a trainer opened after 20 and 41 s.

**Cause.** uvloop resolves in libuv's pool, which runs two lookups at a time in the whole process.

**Fix.** Each lookup has its own daemon thread, and a host still has one lookup at a time. asyncio's pool would have shared its threads with fsyncs, and delayed the exit of the process.

**Test.** `test_silent_names_do_not_delay_the_lookup_of_another`.
