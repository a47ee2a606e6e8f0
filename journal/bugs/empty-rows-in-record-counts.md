# `set-record-counts` refused a spreadsheet's empty rows

**Found by** an independent tester of the input files (a model), which ran the case once.

**Symptom.** A row of only a delimiter gave "'' is not a member". After a blank line, errors also named the wrong row.

**Cause.** Only rows without any field were skipped, and before the rows were numbered.

**Fix.** Rows without any value are skipped after the numbering.

**Test.** `test_empty_rows_of_a_spreadsheet_are_skipped_but_counted` in `tests/operations/test_record_counts.py`.
