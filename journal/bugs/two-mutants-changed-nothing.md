# Two mutants of the checker's self-test changed nothing

**Found by** a developer (a model), by reading.

**Symptom.** `commit_other_bytes` and `commit_without_compare` in `benchmarks/faults/mutant` left the replica unchanged, also in release 0.8.0, so nothing showed that the checker notices those faults.

**Cause.** Both read the result of `Committer._compute_version`, which had come to store it and return None.

**Fix.** They read the stored result. `python -m benchmarks.faults.mutations` now reports `wrong_version` for the first, and `version_decreased` and `update_lost` for the second; both controls pass. It is their only test.
