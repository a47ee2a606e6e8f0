# A recovery restores the addition of a dead second replica, and cannot finish (open)

**Found by** an independent tester of the store (a model), on real processes.

**Symptom.** A store grew from one replica to two, and a parameter was set. The founder's backup from before the growth was restored while the second replica stayed down.
`store recover` restored the addition, and failed on the next roster for lack of a quorum. `revoke` was refused, since the store lacked that roster.

**Cause.** A roster that is refused as unavailable is given up only if it changes the replicas itself.

No fix was attempted, and there is no test. Starting the second replica with an empty disk was not tried.
