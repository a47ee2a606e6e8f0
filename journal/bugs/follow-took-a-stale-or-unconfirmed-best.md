# `follow` froze under a privacy policy, and took a best version that nothing had confirmed

**Found by** an independent tester of evaluation and privacy (a model), in release 0.8.0. The second fault was found by reading.

**Symptom.** After `require-privacy`, `follow` stayed at version 14 of 98, with an AUPRC of 0.14 where the head had 0.997. And it promoted a new best version at once, before a `backdoor` alarm could withdraw it.

**Cause.** Nothing is evaluated under a policy, so the best version never changes. The wait for two evaluations applied only to versions after the best.

**Fix.** Under a policy the candidate is the head. A best version counts after two more evaluations; until then the earlier best, or a rollback's version, does. Without either, the outcome is `waiting`.
An alarm from before the policy still stops promotions until `reset-evaluation`, since the head descends from the suspect versions.

**Cost.** A new best version is deployed two evaluations later.

**Test.** `test_best_version_needs_two_later_evaluations`, and the last test of `tests/operations/test_following.py`.
