# A table's subdirectory was read with its deleted records

**Found by** a review of the known limits, and reproduced by an independent tester of the data connectors (both models).

**Symptom.** The root of a Delta Lake or Iceberg table was refused, but one partition or the `data` directory gave 200
scores for 100 current records.

**Cause.** Only directories at or below the given path were searched for a transaction log.

**Fix.** Every directory above each file is searched, on the given path and on the target of a link. A single file is
refused too, since deletion vectors apply to it.

**Cost.** A plain export must lie outside the table's directory.

**Test.** `test_no_part_of_a_table_format_is_read`.
