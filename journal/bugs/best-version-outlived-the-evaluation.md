# Under a privacy policy, `--best` named a version from before it

**Found by** an independent tester of the evaluation (a model).

**Symptom.** After `require-privacy`, `export --best` wrote version 14 of 98, with an AUPRC of 0.14 where the head had 0.997, and said nothing.

**Cause.** Trainers stop reporting under a policy, and the evaluation's state keeps its last best version.

**Fix.** `export --best` and `rollback --best` refuse while the roster has a policy, and name that version. The check is in the client, so it also holds for a store that adopted the policy earlier.

**Cost.** A script that exports the best version under a policy must name a version.

**Test.** `test_best_version_from_before_a_privacy_policy_is_refused` in `tests/operations/test_best_version.py`.
