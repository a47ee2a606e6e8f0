# The end of a CSV file of one column was a record

**Found by** an independent tester of the fixes to the data connectors (a model).

**Symptom.** A file with only a header got one score. So did the end of a file that filled its last block exactly.

**Cause.** A final line break was added even if no text remained, and an empty line of one column is a record.

**Fix.** The line break is added only to remaining text.

**Cost.** None.

**Test.** `test_end_of_a_file_of_one_column_is_no_record`.
