# A successor held out records that its weights were trained on

**Found by** an independent tester of the fixes to the data connectors (a model).

**Symptom.** After a column was added, 90% of the successor's holdout were training records of its predecessor.

**Cause.** A fingerprint hashes all encoded features by position, so any change of the columns drew a new split.

**Fix, partial.** A successor's schema lists the columns of its predecessor's fingerprint as `holdout_columns`. This
covers added and reordered columns, over any number of successors. The field is set automatically only in category
format 3, because 0.6.0 cannot decode it, and must be able to train successors of formats 1 and 2.

**Still open.** A removed, rescaled or rekeyed column changes the fingerprints, and the files may no longer hold the old
one. Treating every present record as trained was rejected, since it leaves no holdout for evaluation or calibration.
`create-successor` reports when the columns select another holdout.

**Cost.** One optional field in the schema. Added columns do not count for the holdout, so records that differ only in
them are held out together.

**Test.** `tests/fraud/test_successor_holdout.py`, where the open cases are expected failures.
