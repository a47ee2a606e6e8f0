# An unrecoverable best version could not be released

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** An alarm had fixed the best version, and the only disk that survived had a flipped bit in its snapshot. Every replica stayed `repairing`,
and `reset-evaluation` failed. `store recover` would have failed on a lost pin of such a version in the same way.

**Cause.** Both commands pin a version first, and a replica answers `unavailable` for as long as it cannot rebuild that version.

**Fix.** If the pin times out and status lists the version as unrecoverable, the commands say so and continue. They still try for the whole timeout,
because status also lists a version whose parts the replicas are exchanging.

**Test.** `test_unrecoverable_best_version_does_not_block_a_reset_of_the_evaluation` in `tests/operations/test_recovery.py`.
