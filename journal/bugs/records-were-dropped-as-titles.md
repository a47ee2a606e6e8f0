# Records above a header were dropped as titles

**Found by** an independent tester of the data connectors (a model).

**Symptom.** A file whose header was row 4, as after sorting or concatenation, gave 9 scores for 12 records without an
error.

**Cause.** Every row above the best header of the first 50 rows counted as a title.

**Fix.** Such a row is an error if it holds most of the expected column names, or if it has the header's field count and
either three values, values in most fields, or a number as its first value. `Account:,1234,,,` remains a title.

**Cost.** A title that fills a row is refused and must be deleted. A record above the header with at most two values, of
which the first is text, cannot be told from a title.

**Test.** `test_record_above_the_header_is_refused`.
