# The error for a wrong encoding suggested that encoding

**Found by** an independent tester of the input files (a model). Release 0.6.0 has it too.

**Symptom.** "the text is not cp1252; set `encoding`, for example to cp1252 or utf-16".

**Cause.** The examples were fixed, and assumed the default.

**Fix.** They are the common encodings other than the configured one, under any of its names.

**Test.** `test_encoding_error_suggests_other_encodings` in `tests/fraud/test_tabular.py`.
