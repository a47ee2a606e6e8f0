# Records above a header were dropped as titles

**Found by** an independent tester of the data connectors (a model).

**Symptom.** A file whose header was row 4, as after sorting or concatenation, gave 9 scores for 12 records without an
error.

**Cause.** Every row above the best header of the first 50 rows counted as a title.

**Fix.** Such a row is an error if it holds most of the expected column names, or if it has the header's field count and
either three values, values in most fields, or a number as its first value. A sparser row is an error if it would be a valid
record: a column that is read has a value or the first value is an identifier (one word with a digit, as in `t1,,,`), and no
number, timestamp or required label is invalid. Where labels are not read, every other skipped row of the header's width is
named in a warning.

**Cost.** A title that fills a row is refused and must be deleted. Where labels are not read, so is a padded title
whose text lies in a categorical column. So is a title such as `Q1,,,`. A record with no feature value and no such
identifier, like `Smith,,,`, has exactly the form in which a spreadsheet saves a title, so it only gets the warning. Refusing
it would refuse every such export, which 0.6.0 documents and reads.

**Test.** The tests of rows above the header in `tests/fraud/test_score_output.py`.
