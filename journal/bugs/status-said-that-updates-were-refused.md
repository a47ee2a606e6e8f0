# The status said that the store refused updates while it took them

**Found by** an independent tester of the store (a model).

**Symptom.** With every replica `disk_full` and three ready storage nodes, `volary status` said "the store refuses updates", and commits continued.

**Cause.** The title stated an effect of the full disks, and the check does not consider storage nodes.

**Fix.** The title states the finding: "too few replicas have free disk space". It stays critical, since the replicas also store each version.

**Test.** `test_full_disks_are_reported_without_a_claim_about_updates`.
