# Records that arrived with a new `timestamp_format` never entered the holdout (partly fixed)

**Found by** earlier tests of this project (by a model), which left it as a known issue.

**Symptom.** A bank exported its history in another format, together with new records. All of those counted as trained, so the holdout could be empty until more arrived.

**Cause.** A record is new if it is later than the stored `latest_time`. Any change of the format or the time column discarded that time, since the earlier reading may have been wrong.

**Fix.** The stored time stays if the stored window, under the new times, selects exactly the stored fingerprints, and those are at least 100. They are half of the newest records, so a shift moves some across an end of the window.

**Cost.** One more pass over the keys, at such a change only.

**Still open.** Without times, nothing tells a new record from a trained one whose fingerprint has changed. That is an expected failure, and errs towards an empty holdout.

**Test.** `test_later_records_that_arrive_with_a_change_are_held_out` and `test_other_time_column_keeps_new_records_in_the_holdout_only_if_its_times_are_equal` in `tests/fraud/test_split_state.py`.
