# A saturated replica stays `repairing`

**Found by** an independent tester (a model), in one of three shortened runs of `scenarios/standin.toml` at 90 updates a second. The killed replica was not `ready` 60 s after its restart.
Commits continued, and no promise broke. That run's logs were not kept.

**Likely cause.** A `ready` replica tolerates a payload that is in transit for one inventory. To become `ready`, it needs an inventory with no such payload, which steady load makes rare.
In a fourth run, on a starved machine, the restart took 31 s, and a replica that was never down stayed `repairing` for 39 s after it lacked four payloads.
Release 0.7.0 has the same condition, but its trainers submit a third as often there.

**Not fixed.** The same tolerance could apply to the transition whenever the previous inventory is recent. That changes what `ready` tells an operator who is about to take another replica's disk,
so it needs the fault scenarios and the independent check again.

**Test.** `test_replica_becomes_ready_while_only_new_payloads_are_in_transit` is expected to fail.
