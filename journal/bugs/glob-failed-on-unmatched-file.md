# A glob failed on a file that it did not match

**Found by** an independent tester of the fixes to the data connectors (a model).

**Symptom.** `daily/**/*.parquet` failed in half of the runs while another program renamed JSON files in `daily`.

**Cause.** Every entry under `**` was queued and examined later, although only a directory can hold the rest of the
pattern.

**Fix.** While components remain, only directories and links are queued.

**Cost.** A broken link under `**` stays an error whatever its name, because it may stand for a directory of records on
a volume that is not mounted.

**Test.** `test_unmatched_file_may_disappear_during_the_listing`.
