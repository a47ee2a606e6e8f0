# Records above a header were dropped as titles

**Found by** an independent tester of the data connectors (a model).

**Symptom.** A file whose header was row 4, as after sorting or concatenation, gave 9 scores for 12 records without an
error.

**Cause.** Every row above the best header of the first 50 rows counted as a title.

**Fix.** Such a row is an error if it holds most of the expected column names, or if it has the header's field count and
either three values, values in most fields, or a number as its first value. A sparser row is an error if it would be a valid
record: a column that is read has a value, and no number, timestamp or required label is invalid.

**Cost.** A title that fills a row is refused and must be deleted. Where labels are not read, so is a padded title
whose text lies in a categorical column. A record without any feature value, such as `t1,,,`, cannot be told from a title.

**Test.** `test_record_above_the_header_is_refused` and `test_sparse_record_above_the_header_is_refused`.
