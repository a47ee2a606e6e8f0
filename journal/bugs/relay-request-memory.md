# A trainer of the same bank could add gigabytes to a relay's memory

**Found by** an independent tester of the SDK's fixes (a model).

**Symptom.** Pipelined requests with 120 headers of 8,000 bytes added 2.7 GB to the relay's trainer. Bodies in chunks of one byte cut it from about
3 versions a second to 13 in 75 s.

**Cause.** The relay had aiohttp's defaults, which queue 32 requests of 1 MB on each connection, and read and decompress bodies that no endpoint takes.

**Fix.** A connection that sends over 4,096 bytes between two responses is aborted, and nothing is decompressed. Each of the tester's inputs then added
at most 19 MB on 24 connections, and the trainer kept over 3 versions a second.

**Failed attempt.** With small header limits and no lingering, the same inputs still added up to 580 MB. aiohttp closes such a connection gracefully, and
the peer keeps sending meanwhile.

**Cost.** None: trainers of every release send one short request at a time.

**Test.** `test_connection_with_many_unanswered_bytes_is_aborted` in `tests/client/test_relay_listener.py`.
