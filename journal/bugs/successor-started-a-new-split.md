# A successor held out records that its predecessor had trained on

**Found by** earlier tests of this project (by a model), which left it as a known issue.

**Symptom.** After a successor removed a column, most of each trainer's holdout had trained version 0, unless the bank had copied `holdout_split`. Evaluation and calibration were optimistic, without a warning at the bank.

**Cause.** Fingerprints depend on the columns, and the new state directory knew nothing of the old split.

**Fix.** If version 0 is trained, a first start copies the split from the state directory of the same member beside its own, which is where the generated files put it. With several that differ in their columns, it asks for a copy of the right one. A first version asked for any two, which an independent tester (a model) found to stop every second successor.
Treating every present record as trained needs no search, but would leave a bank that joins later without a holdout for months. A predecessor in another parent directory, as in another container's volume, still needs the manual copy, and is an expected failure.

**Cost.** As with the manual copy, a successor with other fingerprints has an empty holdout until new records are final, and `volary status` shows `empty_holdout`.

**Test.** `tests/fraud/test_predecessor_split.py`.
