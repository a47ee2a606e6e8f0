# A withdrawn best version raised a false alarm after the rollback

**Found by** a model, while it tested the withdrawal of best versions.

**Symptom.** A `backdoor` alarm withdrew a best version that was over 2 points better than the remaining one. After the advised
`rollback --best`, a `regression` alarm started, although the model equalled the best version.

**Cause.** The trainers' baselines stayed at the withdrawn version. Only a rollback that undid the best version moved them.

**Fix.** A withdrawal moves them too. No cost or format changes.

**Test.** `test_rollback_to_the_best_raises_no_alarm_after_a_better_version_was_withdrawn` in `tests/evaluation/test_continuity.py`.
