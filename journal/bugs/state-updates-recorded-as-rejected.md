# Updates that changed only state were merged, but recorded as rejected

**Found by** an independent tester of the rule (a model).

**Symptom.** After forward passes that recalibrated BatchNorm, a version changed `running_mean` and rejected every update as `zero_scale`.

**Cause.** An update's scale came from the trained tensors only.

**Fix.** An update without a trained scale gets its factor in the merge of state, which is 0 only if none of its values was used.
A version that merges no update has an empty delta. Before, it could continue the parent's.

**Cost.** None beyond the new rule version.

**Tests.** `tests/aggregation/test_model_state.py`: `test_updates_that_change_only_state_are_recorded_as_merged` and
`test_version_that_merges_no_update_changes_no_parameter`.
