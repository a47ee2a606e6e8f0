# A recovered sole replica follows the abandoned replicas after a restart

Closed by the [restore](../restore.md), which replaced the commands below.

**Found by** an independent tester of the store (a model), on real processes.

**Symptom.** A store grew from one replica to three. The founder was restored to before that and recovered. The two later replicas
were started again with their old disks, and the founder restarted. Its head fell from 95 to 56, the store halted, and a pin was lost.

**Cause.** A replica that does not serve yet adopts any newer roster of a listed admin. Under that roster, the two outvote it.
The [check of descent](reverted-founder-served-alone.md) applies only while it serves.

**Rejected by analysis.** Requiring descent at a start too: a replica with a lost roster could then no longer adopt the roster of the
recovered store. The epoch would tell the cases apart, but it is in the ledger, which a starting replica has not read.

**Test.** The case `restarted` of `test_sole_replica_adopts_no_roster_of_an_abandoned_history` is expected to fail.
