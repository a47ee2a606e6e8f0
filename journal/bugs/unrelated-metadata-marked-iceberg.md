# An unrelated metadata file marked an Iceberg table

**Found by** an independent tester of the fixes to the data connectors (a model).

**Symptom.** `metadata/survey.metadata.json` in any ancestor directory made every file below it unreadable.

**Cause.** The test matched `*.metadata.json*`, and had been extended to all ancestors.

**Fix.** Only Iceberg's own names count: `vN.metadata.json`, `N-UUID.metadata.json`, their gzip forms, and manifest
lists (`snap-N-*.avro`).

**Cost.** None.

**Test.** `test_only_the_metadata_of_iceberg_marks_a_table`.
