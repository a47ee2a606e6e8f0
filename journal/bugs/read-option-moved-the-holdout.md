# A changed read option put trained records into the holdout

**Found by** an independent tester of the file connectors (a model).

**Symptom.** After the upgrade step that sets `timestamp_format` for ten-digit dates, 1,791 of 2,006 held-out records had been trained on.

**Cause.** The split hashes the values as they are read, but recorded only [`decimal_categories`](decimal-option-moved-the-holdout.md) of the options that determine them.

**Fix.** It records all read options. After a change, each file is read with the old and the new ones, and the records that the old ones gave to training stay
out of the holdout. A file that the old options cannot read keeps its split [if the values are unchanged](refused-file-moved-the-holdout.md). `volary calibrate` refuses other options than the split's.

A split of 0.6.0 lacks the options. It is assumed to have had [the present `timestamp_format` or none](upgrade-with-a-timestamp-format-moved-the-holdout.md), and the `escape_scope` of that release.

**Cost.** One more field in `holdout_split`, which 0.6.0 ignores, and two more passes over the files at the start after a change. The holdout of the affected
files shrinks to a tenth until new records arrive. That also happens needlessly if a bank already had the right `timestamp_format` in 0.6.0 and all of a file's
dates are valid Unix times, unless [the count of held-out frauds](encoding-changed-during-the-upgrade.md) shows that.

**Test.** The tests of a change of `timestamp_format` and of `encoding` in `tests/fraud/test_local_data.py`.
