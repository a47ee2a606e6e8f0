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

No rule without state can do better. It sees only the remaining columns, so it may hold out a record only if the predecessor held it out for
every value that the removed column could have had. With n such values, that is one record in 10^n, and none for an amount or a merchant.

**Second fix, undone.** At its first start, a successor's trainer looked for its member's splits in the sibling state
directories, read its files with the old and the new columns, and stored the predecessor's held-out records under their new
fingerprints. An independent tester of that fix (a model) found six faults, with 20,000 records:

| Trigger | Effect |
|---|---|
| The successor restarts with an empty state directory | It inherits again, and 1,771 of 1,955 held-out records were trained on |
| A bank adds a second trainer on the same files | It trains on 1,809 of the first trainer's 2,006 held-out records |
| A second successor, with the first model's directory still present | The holdout shrinks from 1,980 records to 179 |
| A sibling directory belongs to another consortium | The holdout is empty |
| `holdout_fraction` is lowered from 0.1 to 0.09 | The holdout shrinks from 2,006 records to 185 |
| A split of 0.6.0 is copied | Nothing is inherited, and nothing is logged |

Recording the predecessor's chain would remove the third and fourth, and the last two are local mistakes. The first two follow
from inheritance itself. The inherited records are not those that the successor's hash selects, so only local state identifies
them, and a trainer without that state must train on them and hold out others. Release 0.6.0 needs no state for an unchanged
`holdout_fraction`, and promises both a restart with an empty directory and equal holdouts for equal records. The inheritance
broke these promises in order to remove an optimism that ends when newer records replace the old ones.

| Also rejected | Why |
|---|---|
| Holding out only the records that both hashes select | It leaves a tenth of the holdout, and also needs the state |
| The old schema in the successor's specification | 0.6.0 could not train or score the successor |
| The old schema in a new field of the genesis | A replica of 0.6.0 encodes the genesis again, and would drop the field and change the hash |
| The old schema where 0.6.0 ignores it | Trainers of the two releases would hold out different records, and an upgrade would move them |
| Reading the old columns for ever | A column is usually removed so that exports can omit it |

**A lost split.** A state directory without `holdout_split` was taken for one of 0.5.0, and the records of that release's
holdout were assumed untrained. The empty file `holdout_split.saved` now tells the two apart.

**Also open.** The trainer keeps no list of all records that it ever read, which would grow without bound. So a record that
is absent when the split changes is judged by its hash if it returns. An export with other values makes a new record, since
the schema has no transaction ID.

**Cost.** One optional field in the schema. Added columns do not count for the holdout, so records that differ only in
them are held out together.

**Test.** `tests/fraud/test_successor_holdout.py`, where the open cases are expected failures.
