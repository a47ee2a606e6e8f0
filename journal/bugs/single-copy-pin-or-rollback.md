# A pin or a rollback was confirmed for a version with one copy

**Found by** an independent tester of the core (a model).

**Symptom.** After a rolling change of `delta_versions`, one replica alone held some versions. It confirmed a pin of one,
or a rollback to it, and lost its disk before a peer had a copy. The pinned version, or the head, was gone.

**Cause.** Both commands checked only the plan and the disk of the replica that served them.

**Fix.** Before each attempt at the transaction, the replica asks its peers whether they can rebuild the version, and up
to which head they keep it. It requires a majority of copies, and the transaction fails beyond that head. A peer with
release 0.6.0 lacks the endpoint, so its last inventory counts, which can be a few seconds old.

No majority is required if every replica without a copy retains the version and has no later snapshot. Only a lost
majority causes that, and `store recover` would otherwise wait for the repair of the wiped replicas.

**Cost.** One request to each peer and two ledger reads per attempt. A version that only a minority holds can be exported,
but not pinned or restored. With one of three replicas down, both commands wait until both others have the version.

**Failed attempts.** An exception for any version in the recent range of every replica was too wide: a replica that
deleted it while another was down retains it again under a raised setting, before it has a copy.

With the count in the simulated interleavings, its ledger reads let the concurrent unpin finish first,
and no schedule showed that a rollback must compare the pins. The simulation stores no snapshots, so it skips the count.

The first version of the fix took version 0, which never expires, for expired, so a rollback to it timed out from head 528.
An independent tester of the fix (a model) found that.

The same tester showed that a wiped replica answers only after it has fetched its deltas. On slow links, `store recover` then ended at a lost pin,
before it had repeated the revocations. It now runs the other steps first.

**What remains.** That pin needs a second `store recover`, and its version can expire meanwhile. Two such pins delayed a repeated revocation from 2 s to 74 s. The evaluation's best version is counted only at a
rollback to it.

**Tests.** `tests/store/test_copy_count.py`, and `test_pin_that_waits_for_copies_does_not_prevent_a_revocation`.
