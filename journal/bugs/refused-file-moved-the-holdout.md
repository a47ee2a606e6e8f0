# A file that the old read options refused put trained records into the holdout

**Found by** an independent tester of the input files (a model).

**Symptom.** A UTF-8 file was read as cp1252 until it got a row that cp1252 refuses. After `encoding` was corrected, most of the holdout had been trained on.

**Cause.** The [earlier fix](read-option-moved-the-holdout.md) took every file that the old options refuse to be converted, with unchanged values.

**Fix.** The split records the fingerprints of the holdout sample at each start. A refused file keeps its split only if all of them
occur in the data under the new options. Otherwise all its records count as trained.

**Cost.** Up to 12,000 fingerprints in `holdout_split`, and one more pass after such a change. If sampled records were deleted since the last start,
a converted file loses its holdout needlessly.

**Still open.**

- A file is still taken to be converted if only records that arrived after the last start were misread.
- A file that is converted from cp1252 to UTF-8 loses up to nine tenths of its holdout, since cp1252 reads it too.
- A split of 0.6.0 holds neither options nor fingerprints, so no release can notice that `encoding` changes together with the upgrade. The upgrade
  requires that change for a UTF-8 file with a byte order mark that was read as cp1252. Deleting `holdout_split` then avoids the leak.

**Rejected designs.** Keeping exactly the sampled records would distort the holdout's fraud rate, since the sample caps each class. Keeping the split
of every file whenever the sample recurs would extend the first open case to files that the old options still read.

**Test.** `test_misread_file_that_gets_an_invalid_row_holds_out_no_trained_record` in `tests/fraud/test_local_data.py`, and the two expected failures after it.
