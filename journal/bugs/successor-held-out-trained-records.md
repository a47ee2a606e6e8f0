# A successor held out records that its weights were trained on

**Found by** an independent tester of the fixes to the data connectors (a model).

**Symptom.** After a column was added, 90% of the successor's holdout were training records of its predecessor.

**Cause.** A fingerprint hashes all encoded features by position, so any change of the columns drew a new split.

**First fix, partial.** A successor's schema lists the columns of its predecessor's fingerprint as `holdout_columns`. This
covers added and reordered columns without any state, but only in category format 3, because 0.6.0 cannot decode the field.

**Fix.** `holdout_split` records the member and the part of the schema that determines the fingerprints. At its first start,
a successor's trainer looks for that member's splits in the directories beside its own, or takes a copied one. It reads each
file with the old columns and with the new, and stores under their new fingerprints the records that were held out, and
the trained ones that would now be. The holdout is then the predecessor's, except where a removed column makes a
held-out record equal to a trained one. A raised `holdout_fraction` is inherited in the same way. `volary calibrate`
refuses a split that was made for other columns.

A file that the latest split cannot read counts as trained. An older split that cannot read it is ignored, since the latest
inherited from it. One that can read it applies too, because the trainer cannot tell which model the export came from.

| Rejected | Why |
|---|---|
| The old schema in the successor's specification | 0.6.0 could not train or score the successor. It also misses each bank's fraction and excluded records |
| The old schema in a new field of the genesis | A replica of 0.6.0 encodes the genesis again, and would drop the field and change the hash |
| Reading the old columns for ever | A column is usually removed so that exports can omit it |

**A lost split.** A state directory without `holdout_split` was taken for one of 0.5.0, and the records of that release's
holdout were assumed untrained. The empty file `holdout_split.saved` now tells the two apart.

**Still open.** The trainer keeps no list of all records that it ever read, which would grow without bound. So a record that
is absent when the split changes is judged by its hash if it returns (an expected failure). An export with other values
makes a new record, since the schema has no transaction ID. Nothing records the old split if the whole state directory is
lost, is elsewhere, or was last used by 0.6.0.

**Cost.** At a changed successor's first start, one more pass over the files, one for each earlier split, and 8 bytes of
memory per record. The split grows by 8 bytes for about a fifth of the records, and has four fields that 0.6.0 ignores. A
trainer that is downgraded to 0.6.0 therefore trains on most of an inherited holdout.

**Test.** `tests/fraud/test_successor_holdout.py`.
