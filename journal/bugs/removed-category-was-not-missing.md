# A successor did not treat a removed categorical column as missing

**Found by** an independent tester of the data connectors (a model).

**Symptom.** After `merchant` was removed, the successor flagged over 90% of the records, and its predecessor with that
column missing under 1%. In a chain of successors, one without numeric columns made the next ignore `--sample`, and one
without categorical columns made adding one fail with an error about `parameter_count`.

**Cause.** The bias received the inputs of a missing number, but zeros in place of the embedding of a missing category.
The unit test expected those zeros. An empty `statistics` table was taken for model format 3. A new embedding table was
sized from the few parameters that remained without the old one.

**Fix.** The predecessor's own forward pass computes the inputs of a record whose values are all missing, which includes
the bound on a row's norm. `format_version` decides whether statistics apply. A model that gains its first categorical
column gets the table of a model of at least the default size.

**Still open.** A later tester (a model) removed a column that was never missing in training. Its missing category's row
is then untrained, and version 0 flagged 93% of the records against the predecessor's 48%. The mean input over a sample
would contradict the rule that a removed column counts as missing, and training that row changes the recipe of every
model. Neither was tried. An expected failure in `tests/fraud/test_warm_start.py` shows it.

**Cost.** Such a table has about a million parameters, even if the predecessor is smaller.

**Test.** `test_removed_and_rescaled_columns_count_as_missing`, which replaces the wrong test, and the two tests of
`tests/fraud/test_warm_start.py` that remove all columns of one kind.
