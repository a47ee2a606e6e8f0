# Scores did not line up with their records

**Found by** an independent tester of the data connectors (a model).

**Symptom.** The scores of a Hive directory with `merchant=ACME` and `merchant=ACME%20EAST`, joined by position with
pyarrow's rows, belonged to other records. A CSV record whose fields were all empty got no score, and shifted every
later one.

**Cause.** Files were sorted by path component, in an order that no page stated, and the output named no file. Rows of
empty fields were skipped as a spreadsheet's padding.

**Fix.** Files have the byte order of their paths, as in pyarrow, and the documentation says so. `--with-source` adds
the file and the row. These columns are not the default, because programs unpack today's columns by position.

When no label is read, a CSV row that has every field is a record, as it is for pandas. A labelled record is never
empty, so training and evaluation still skip such rows. pyarrow reads an empty line like a row of empty fields, so a
block that has either is parsed a second time with a space on each empty line.

Scoring every such row gave scores to the padding at the end of a spreadsheet, so those rows are still skipped if the file
has the label column. Without it they cannot be told from records.

**Cost.** Other padding rows get scores. `--with-source` keeps 8 more bytes per record.

**Test.** `tests/fraud/test_score_output.py`.
