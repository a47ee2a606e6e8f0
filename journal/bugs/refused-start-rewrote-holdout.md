# A refused start put trained records into the holdout

**Found by** an independent tester of the data connectors (a model).

**Symptom.** A second `volary train` with a raised `holdout_fraction` was refused, but after the next restart half of
the holdout were records that the first had trained on.

**Cause.** `holdout_split` was written before the state directory was locked, so the real restart found nothing left to
exclude.

**Fix.** `volary train` holds `holdout_split.lock` for its whole run. While it reads the data it also opens an existing
state directory, which excludes an older release and the directory of another member or chain. The split is written
only after the first sample was drawn.

Taking the trainer's own `lock` first was rejected: that file without a split marks a trainer of 0.5.0, so a first start
with invalid data would have emptied the holdout.

**Cost.** One empty file in the state directory.

**Test.** `tests/fraud/test_refused_start.py`.
