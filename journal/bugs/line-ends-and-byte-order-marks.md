# NEL line ends gave no records, and a byte order mark was ignored

**Found by** an independent tester of the file connectors (a model).

**Symptom.** A small file whose lines end in U+0085 gave no record and no error. With `encoding = "cp1252"`, a file that a spreadsheet had saved as
UTF-8 gave other scores for every category with an accent.

**Cause.** The first file was one long header. The second file's mark became part of the name of a column that is not read.

**Fix.** A header with such a line separator and no row after it is an error. So is the mark of UTF-8 under another `encoding`.

**Cost.** A CSV file in another encoding than UTF-8 is opened once more.

**Test.** `test_unsupported_line_end_is_refused` and `test_byte_order_mark_that_contradicts_the_encoding_is_refused` in `tests/fraud/test_tabular.py`.
