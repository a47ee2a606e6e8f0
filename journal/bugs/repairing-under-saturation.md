# A replica under steady load stayed `repairing` (partly fixed)

**Found by** an independent tester (a model), in one of three shortened runs of `scenarios/standin.toml` at 90 updates a second. The killed replica was not `ready` 60 s after its restart.
A later tester (a model) showed that it needs no saturation: 26 updates a second and 0.5 s of delay at one replica suffice, with 2 to 21 payloads missing at a time.

**Cause.** A `ready` replica tolerates a payload that is in transit for one inventory. To become `ready`, it needed an inventory with no such payload, which steady load makes rare.

**Fix.** The tolerance applies whenever the previous inventory is under 6 s old. `ready` thus means the same on entry as afterwards: the replica holds everything that existed at its previous inventory.

**Result.** The tester's script depends on a race, and passed in one run on release 0.8.0 on a loaded machine, so its pass is no evidence. The test is deterministic.

**Still open.** With the fix, one of three shortened runs of `standin.toml` (seed 4303, 83 updates a second, acknowledgement p99 of 14 s) still had the killed replica not `ready` 60 s after its restart, as did one of three of release 0.8.0.
The run's logs were not kept, so the cause is not known. The candidates are a saturated event loop, on which two inventories are over 6 s apart, and a repair that is slower than the load.

**Test.** `test_replica_becomes_ready_while_only_new_payloads_are_in_transit` in `tests/store/test_replica_loss.py`.
