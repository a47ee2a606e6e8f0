# Records above a header were dropped as titles

**Found by** an independent tester of the data connectors (a model).

**Symptom.** A file whose header was row 4, as after sorting or concatenation, gave 9 scores for 12 records without an
error.

**Cause.** Every row above the best header of the first 50 rows counted as a title.

**Fix.** Such a row is an error if it holds most of the expected column names, or if it has the header's field count and
either three values, values in most fields, or a number as its first value. A sparser row is an error if it would be a valid
record: a column that is read has a value, and no number, timestamp or required label is invalid. Where labels are not read,
text in the first field alone is a title, and every skipped row of the header's width is named in a warning.

A later tester (a model) put records with one field more or fewer above the header, and they vanished without a warning. A row with another field
count is now checked in the same way if it has at least three values, and one for most of the header's columns. One that lacks two fields or more only gets
the warning, since a line of a report's preamble can end before every column that would show it to be no record.

A full row with an invalid value [is a title again](preamble-was-refused.md).

**Undone.** A first value of one word with a digit, as in `t1,,,`, was taken for an identifier and refused. An independent
tester of that fix (a model) showed that it also refuses `Sheet1`, `2024-03-01` and `export_2024.csv`, which 0.6.0 reads.

**Numbered identifiers.** `t1,,,` is an error only if the record below the header starts with the same letters and another number,
such as `t2`. A title such as `Sheet1` or `Q1` is not numbered like the records.

**Still open.** Any other record with only its first field, like `Smith,,,`, gets only the warning (an expected failure). No
reader can tell: a spreadsheet saves the same bytes for a report that is titled `Smith`. The only remaining choice is to refuse
every padded title until an option is set. That stops each titled export that 0.6.0 scored, in order to protect a record
that has at most one feature, in a file whose header was moved below that record alone.

**Cost.** A title that fills a row with valid values is refused and must be deleted. Where labels are not read, so is one with a valid feature
value after its first field, such as `Report,,2024-03-01 10:00` above a timestamp column: it is also a valid record.

**Test.** The tests of rows above the header in `tests/fraud/test_score_output.py`.
