# The documented disk size had no margin, and a full disk stops commits (partly fixed)

**Found by** an independent tester of the limits (a model), by calculation. The manual allowed 25 GB at 50M parameters. Buffers of 480 updates need 25 to 26 GB, and those of the full-size run, which averaged 548, need 27 to 29 GB.

**Cause.** A seal takes every pending update, so a version can hold one of each trainer. Updates expire only as the head advances, and a full replica refuses the updates that would advance it.

**Fix.** The manual now gives the worst case: 33 versions of 1,200 updates of 1.11 MB, and 8.5 GB for the rest, or 55 GB with a margin.

**Not fixed.** On a smaller volume, commits stop until an operator adds space or lowers `update_versions`. Deleting committed updates early was not tried. Audits and the repair of other replicas
take each of the last `update_versions` versions as present, so the replicas would first need an agreed lower bound.

**Test.** `test_committed_updates_do_not_keep_a_full_replica_from_accepting_new_ones` is expected to fail.
