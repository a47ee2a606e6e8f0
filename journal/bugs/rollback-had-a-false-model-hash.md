# Replicas signed a rollback with a false model hash

**Found by** an independent tester of the admin's signatures (a model), from the code.

**Symptom.** The replica that sealed an approved rollback could name any `model_hash`. The version committed, and nobody could download it or a later one until the next rollback.

**Cause.** The approval names only the version, and the signers compared only the rule state.

**Fix.** Before its step, each replica rebuilds the restored version. If the hash differs, it has a quorum confirm its own, and amends the seal.

**Rejected.** Only refusing to sign: nothing replaces an approved seal, so the store would need a restore. Amending without a quorum: a replica with a wrong snapshot would undo each correction.

**Cost.** One more rebuild of the model at each replica, before the commit. A rollback whose last copy becomes unreachable between its seal and its commit waits for that copy, where it used to commit a version that nobody could download.

**Test.** `test_false_model_hash_of_an_approved_rollback_is_not_committed` in `tests/store/test_admin_signatures.py`.
