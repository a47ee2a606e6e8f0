# A direct upgrade from 0.7.0 left versions that nobody could verify

**Found by** independent testers of the operator's tools and of the guards (models).

**Symptom.** With the replicas upgraded before the aggregator, the chain took a rule version that the aggregator lacked, and those versions' updates expired.
Until `require-certificates`, one replica could also forge an update of any trainer.

**Cause.** The rule version waited only for the replicas. Trainers of 0.7.0 cannot sign.

**Fix.** A chain keeps its rule version until the roster requires certificates, by which an admin states that every node is upgraded. A replica refuses an unsigned update of a trainer whose signature it has seen since its start.

**Not fixed.** The unsigned path remains. Without it, an upgraded replica would refuse every running trainer of 0.7.0, and could not fetch the unsigned updates that were acknowledged before its start.
The documented upgrade, from a store of 0.8.0 that requires certificates, never uses it. An aggregator of 0.8.0 must still be upgraded before the last replica.

**Cost.** Such a store keeps rule version 7 or 8, and unsigned pins, until the command.

**Tests.** `test_rule_version_waits_for_the_requirement` and `test_replica_cannot_forge_an_update_of_a_trainer_that_has_signed_one` in `tests/store/test_certificate_requirement.py`, which also has the open case.
