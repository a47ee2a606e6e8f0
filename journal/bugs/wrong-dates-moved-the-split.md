# One file with a wrong year made pending labels final

**Found by** an independent tester of the reports (a model), in release 0.8.0. The case of a year that is too low was found during the fix.

**Symptom.** 0.3% of the records were dated a year ahead. The holdout moved into the pending period, and the mean calibrated probability was 0.012 for a fraud rate of 0.042. After the file was corrected, the holdout was empty,
and the status healthy. A file that was dated a year back trained in full, and after its correction half of it was held out.

**Cause.** The newest time was the 99.9th percentile of all dates up to five years ahead, and the window cannot move back. A record's role followed from its present time alone.

**Fix.** The timeline ignores dates after the clock, and a few days' records after a gap of over three weeks, which the clock misses in an old export. The trainer reports `misdated_records` and logs a file.
The file is not refused, since placeholders such as 9999-12-31 are usual. A window that 0.8.0 moved past the clock returns to it, and takes new records.
When a file is replaced, a newly reserved record counts as trained if the old file had it at a time before the window, and no present file has it at that time.

**Cost.** After a real outage of over three weeks, the window waits for up to two weeks of records. Replacing a file reads its old keys once more, and holds 7 bytes per record until the split is saved.

**Two faults of that fix,** found by independent testers (models). A trainer with 115 days, an outage of 31 and 10 more days did not start after its upgrade, since without the last days no label was final. While such records exist,
the stored end of the final labels now stays, unless it is after all other records, as a wrong year makes it. And the newest of periodic samples always counted as misdated. A gap must now also be 1.5 times as long as any
that has many records on both sides, so a long earlier outage can hide a wrong month.

**Still open.** Records that 0.8.0 has trained on cannot return to the holdout. A file with early dates that is absent during one refresh and then returns corrected is not recognized.

**Test.** `tests/fraud/test_split_stability.py`, from `test_late_dates_move_nothing_and_their_correction_leaves_no_trace` on.
