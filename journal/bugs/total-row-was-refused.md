# A documented row of totals was refused

**Found by** an independent tester of the reports (a model), in release 0.8.0.

**Symptom.** `compare --score-column` said that the files had gained a record. With `Total` in the time column, or a sum in the label column, every command reported an invalid value.

**Cause.** The extra column was read without the summed one, so that pass kept the row. And the row's cells were converted before it was classified.

**Fix.** The extra pass also reads the numeric features, which makes it slower. An invalid cell of a row with a word for a total is an error only if the row is not the last, or its sums do not prove it a total.

**Test.** `test_total_row_is_skipped_whichever_column_holds_the_word` in `tests/fraud/test_adaptation.py`.
