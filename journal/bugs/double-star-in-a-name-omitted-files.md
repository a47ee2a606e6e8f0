# `**.parquet` omitted subdirectories

**Found by** an independent tester of the fixes to the data connectors (a model).

**Symptom.** `data/**.parquet` read only the top directory, without an error. Release 0.6.0 refused the pattern.

**Cause.** The traversal that replaced `Path.glob` passed the component to `fnmatch`, where `**` equals `*`.

**Fix.** Such a pattern is an error that shows the right form.

**Cost.** None.

**Test.** `test_recursive_wildcard_within_a_name_is_refused`.
