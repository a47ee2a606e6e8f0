# A successor held out records that its predecessor had trained on

**Found by** earlier tests of this project (by a model), which left it as a known issue.

**Symptom.** After a successor removed a column, most of each trainer's holdout had trained version 0, unless the bank had copied `holdout_split`. Evaluation and calibration were optimistic, without a warning at the bank.

**Cause.** Fingerprints depend on the columns, and the new state directory knew nothing of the old split.

**Fix.** If version 0 is trained, a first start copies the split from the state directory of the same member beside its own, which is where the generated files put it. With several that differ in their columns, it asks for a copy of the right one. A first version asked for any two, which an independent tester (a model) found to stop every second successor.
Treating every present record as trained needs no search, but would leave a bank that joins later without a holdout for months.

**A predecessor elsewhere,** as in another container's volume, cannot be searched. So `create-successor` adds `.resplit` to the `chain_id` if the export is trained and the [split changes](successor-lacked-the-resplit-mark.md), or if the predecessor has that mark.
A first start that finds no split then counts all present records as trained, unless the chain's first roster has no trainer of its bank. After a removed column, that equals the result of the manual copy.
A key in the generated configuration was rejected, since the Helm chart writes its own, and so was a mark in the schema, which `adapt` would apply to its own split.

**Cost.** As with the manual copy, a successor with other fingerprints has an empty holdout until new records are final, and `volary status` shows `empty_holdout`. Without the copy, that also applies to a new category format, and to a listed bank that never trained.

**Test.** `tests/fraud/test_predecessor_split.py` and `tests/operations/test_successor_split.py`. The second replaces an expected failure that loaded the records without a chain, and so could not see the mark.
