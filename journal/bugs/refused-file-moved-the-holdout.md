# A file that the old read options refused put trained records into the holdout

**Found by** an independent tester of the input files (a model).

**Symptom.** A UTF-8 file was read as cp1252 until it got a row that cp1252 refuses. After `encoding` was corrected, most of the holdout had been trained on.

**Cause.** The [earlier fix](read-option-moved-the-holdout.md) took every file that the old options refuse to be converted, with unchanged values.

**Fix.** The split records the fingerprints of the held-out records. Where the old options can have misread a refused file, only those stay held out.
The first version recorded the holdout's sample alone, and [emptied holdouts](refused-file-emptied-the-holdout.md).

**Still open.** A split of 0.6.0 holds neither options nor fingerprints, so a [change of `encoding` during the upgrade](encoding-changed-during-the-upgrade.md) is not always noticed.

**Rejected design.** Keeping exactly the sampled records would distort the holdout's fraud rate, since the sample caps each class.

**Test.** `test_misread_file_that_gets_an_invalid_row_holds_out_no_trained_record` in `tests/fraud/test_local_data.py`.
