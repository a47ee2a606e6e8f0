# A replica under steady load stayed `repairing`

**Found by** an independent tester (a model), in one of three shortened runs of `scenarios/standin.toml` at 90 updates a second. The killed replica was not `ready` 60 s after its restart.
A later tester (a model) showed that it needs no saturation: 26 updates a second and 0.5 s of delay at one replica suffice, with 2 to 21 payloads missing at a time.

**Cause.** A `ready` replica tolerates a payload that is in transit for one inventory. To become `ready`, it needed an inventory with no such payload, which steady load makes rare.

**Fix.** The tolerance applies whenever the previous inventory is under 6 s old. `ready` thus means the same on entry as afterwards: the replica holds everything that existed at its previous inventory.

**Result.** The tester's script depends on a race, and passed in one run on release 0.8.0 on a loaded machine, so its pass is no evidence. The test is deterministic.

**A second cause.** With that fix, one of three shortened runs of `standin.toml` (seed 4303, 83 updates a second, acknowledgement p99 of 14 s) still had the killed replica not `ready` 60 s after its restart, as did one of three of release 0.8.0.
The run's logs were not kept, so the following comes from reading the code (by a model), and is not confirmed for that run.

An outage of 60 s leaves about 5,000 retained payloads to fetch. A batch began with one blob, and grew only if the request and the local fsync together took under 1 s.
On a saturated machine they take longer, so each of four peers delivered less than one payload a second, for over 20 minutes. Before that, the replica fetched up to 1,000 pending payloads singly, 16 at a time.

**Fix.** A batch is sized for a request of 6 s, without the fsync, and grows by at most four times. With 1.5 s per request, it reaches 1,024 blobs after five requests. A slow link gets batches that end well within the deadline of 20 s.
A starting replica fetches the pending payloads in batches too, for at most 10 s. Other work runs after each 2 ms of a batch's verification.

**Result.** In two runs of `standin.toml`, the replica was `ready` 31 and 16 s after its restart. The first had 163 updates a second. Two runs do not exclude a failure that showed in one of three.

**Tests.** `test_replica_becomes_ready_while_only_new_payloads_are_in_transit` in `tests/store/test_replica_loss.py`;
`test_batches_grow_despite_latency_and_stay_within_the_deadline` and `test_a_starting_replica_fetches_pending_payloads_in_batches` in `tests/store/test_blob_fetching.py`.
