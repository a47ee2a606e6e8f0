# A transfer stayed at a slow replica if the fast one was slow to begin

**Found by** a run of the test suite with 12 processes on 3 cores, in which
`test_transfer_moves_from_a_slow_replica_to_a_fast_one[down]` failed once.

**Cause.** A trial at a second replica lasted a fixed time that included the handshakes and the compression of the chunk.
With 12 processes on one core, most trials had received 0 to 24 KiB when they ended, and the fast replica then delivered
170 KiB in the same time. Every later trial was as short, so a replica that needs over 1.5 s for its first byte never won.

**Fix.** From a call's second trial on, the measurement starts when the second transfer has begun. The wait for that
grows with the hedge delay. The first trial is unchanged, since an overloaded store receives it from every client.

**Cost.** A later trial transfers about 8 KiB more, and waits longer at a busy replica.

**Test.** `test_client_moves_to_a_fast_replica_whose_setup_outlasts_a_trial` in `tests/client/test_failover.py`. The
intermittent test is unchanged.
