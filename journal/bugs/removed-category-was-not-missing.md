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

**A column that was never missing.** A later tester (a model) removed such a column, and version 0 flagged 93% of the records
against the predecessor's 48%. An untrained row for the missing category was suspected. It is not the main cause. That column
held most of the signal, and without it most records have a fraud rate that the loss, with its margin, flags: so does a model
that was trained without the column. Shares flagged with one trainer, 20,000 generated records and seeds 0 to 2:

| Removed column | Updates | Predecessor | Successor | Trained without it | Successor, 2% more categories hidden |
|---|---|---|---|---|---|
| Half of the merchants are risky | 100 | 43-48% | 82-94% | 73-83% | 66-82% |
| The same | 1,000 | 42-46% | 84-89% | 73-83% | 82-88% |
| One merchant with 5% of the records is risky | 1,000 | 6-7% | 21-28% | 15-16% | 20-28% |
| A column without effect | 100 | 43-48% | 43-48% | 46-49% | 42-47% |

A missing or unseen category reads a row that is still near zero, unless its hash meets a trained one. Training already
hides every category in at least 1 of 255 draws, as zeros, so the model does learn that input as "unknown".

**Still open.** It learns it only roughly. On the data of `tests/fraud/test_warm_start.py`, with five seeds, the successor flags
87-99% and a model without the column 73-82%, and the mean score is 0.9 to 1.8 higher. Hiding a further 2%, 5% or 10% of all
categories left a mean gap of 0.8, 0.7 and 0.7 against 1.1, so the recipe, on which every robustness figure rests, is unchanged.
The mean input over a sample would contradict the rule that a removed column counts as missing. The earlier expected failure
set the weights by hand such that no successor could satisfy both it and that rule. One with trained models replaces it.

Hiding every category in at least a quarter or half of the draws does not help either. With five seeds of the optimizer, the successor then flags
81-98% or 88-99%, against 84-99% with the current recipe and 67-77% without the column. The successor itself has no freedom, since it must score as its
predecessor does with the column missing.

**Cost.** Such a table has about a million parameters, even if the predecessor is smaller.

**Test.** `test_removed_and_rescaled_columns_count_as_missing`, which replaces the wrong test, and the two tests of
`tests/fraud/test_warm_start.py` that remove all columns of one kind.
