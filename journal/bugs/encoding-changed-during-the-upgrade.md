# Correcting `encoding` during the upgrade held out trained records (partly open)

**Found by** an independent tester of the input files (a model).

**Symptom.** Release 0.6.0 read a UTF-8 file with a byte order mark as cp1252. The upgrade requires the right `encoding` for it, and 899 of the 1,001 records
that were then held out had been trained on.

**Cause.** A split of 0.6.0 records no read options, so its encoding was taken to be the present one.

**Fix.** That release wrote its count of held-out frauds to `holdout.json`. If the count is below its cap of 2,000 and newer than every data file and directory, the first start
counts them under each assumption about the old options. If none matches, it tries cp1252 and Latin-1. The options that match are taken to be the old ones.
In the case above, 102 records stay held out and none was trained on. The count also shows whether ten-digit dates already had their `timestamp_format`, which keeps that holdout whole.

The first version ignored the directories. An independent tester of the clients (a model) removed a file, and in 2 of 100 data sets the wrong
`timestamp_format` then matched the outdated count. A changed `data.path` can still have that effect.

**Cost.** One more pass over the files at that start, or more if [further options](option-after-a-refusal-moved-the-holdout.md) must be tried.

**Still open.** Without such a count, with another old encoding, or if both encodings give the same count by chance, a change before the first start is not noticed. By a normal approximation,
that chance is about one in ten for 100 misread frauds. Deleting `holdout_split` then avoids the leak. Without the count, ten-digit dates still lose nine tenths of their holdout.

**Rejected designs.**

| Design | Why not |
|---|---|
| Count every record with non-ASCII text as trained | It empties or biases the holdout of banks that change nothing |
| Count every record as trained if the count differs | An outdated count would empty the holdout |

**Test.** `test_change_of_encoding_during_the_upgrade_holds_out_no_trained_record`, the test after it, and
`test_upgrade_with_ten_digit_dates_keeps_the_holdout_of_their_format` in `tests/fraud/test_local_data.py`, and `test_fraud_count_from_before_a_file_was_removed_selects_no_options`. Their cases with an outdated count or another encoding are expected to fail.
