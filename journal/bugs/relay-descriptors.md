# Idle connections to a relay port ended the trainer

**Found by** an independent tester of access control (a model).

**Symptom.** 1,100 idle TCP connections used up the descriptors, and the next write to the state directory was fatal.

**Cause.** The relay accepted any number of connections, and waited a minute for each handshake.

**Fix.** Each trainer of the bank may hold 48 connections, and all other clients together 48, with or without a
certificate. A further one replaces the oldest of its account, so idle connections cannot lock the bank's trainers out.

**Cost.** A flood can break a peer's handshake. That peer then downloads the blob itself.

**Test.** `tests/client/test_relay_listener.py`.
