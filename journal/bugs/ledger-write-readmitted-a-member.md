# One replica's write to the ledger readmitted a revoked member

**Found by** the project's own list of limits, and shown by an independent tester of the guards (a model).

**Symptom.** A replica put an earlier roster's hash and an empty list of pins through its own etcd member. A revoked aggregator then read an update at an honest replica, and a pin was gone.
By reading, a commit could also be certified under any roster that an admin had ever signed, and a seal could merge fewer than K updates.

**Cause.** A replica adopted whatever the ledger's roster key named.

**Fix.** `RosterVerifier` saves the last roster that the replica read from the ledger, and replaces it only with a descendant. The view keeps the verified one, so the store continues, and the
admin's next change overwrites the false value. The certificates of a commit and of the evaluation must name that roster or an ancestor. A signer refuses a seal that merges with fewer than K admissible updates.

The saved roster of `Membership` could not be the anchor: a restarting replica takes it from a peer before it has a quorum, so it may never have been committed.
If every replica has lost a roster in between, a known admin's signature suffices, or the replica could never catch up.

**Not fixed here** ([later fix](ledger-write-changed-pins.md)). Pins and rollbacks. A proof for each unpin leaves honest replicas with different pins for good if one of them skips a revision, or runs 0.8.0, and then no state can be certified.
It needs an admin's numbered signature on the whole list, and a switch once every replica checks it. The seal can also still declare payloads lost.

**Cost.** One small file write for each roster change.

**Tests.** `test_revoked_member_is_not_readmitted_through_the_ledger`, `test_forged_commit_is_not_signed` and `test_invalid_seal_is_not_signed` in `tests/store/test_faulty_ledger_writer.py`.
