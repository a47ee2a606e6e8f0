# A trailer with a row count and no usual word got a score

**Found by** a review of the recorded faults (a model).

**Symptom.** `volary score` gave `T,000020,,,,` a score, so its output had one row too many.

**Cause.** A trailer was recognized only by a sum or a word.

**Fix.** A last row is ambiguous, and so an error, if at least half of its fields are empty, it has at most three values, fewer than the previous row, and one is the number of rows, from 10, that continues no running ID. A first version lacked the comparison with the previous row, and refused an export with running IDs and three empty columns. A trailer that fills most fields stays a valid record, and an expected failure.

**Cost.** A last record that is that sparse, and has such a number by chance, must be moved up.

**Test.** `test_mostly_empty_last_row_with_the_row_count_is_refused` in `tests/fraud/test_score_output.py`.
