# Lookup tables that were not recognized

**Found by** independent testers of the SDK (models), and listed as known issues with expected failures.

**Symptom.** Updates had the entries of categories with one fraud if the table was a one-hot `Linear` layer, a hand-written one of a few dozen rows, a buffer, or a numpy vector or wide matrix.

**Cause.** PyTorch's dense layers were exempt. Any other table was recognized by a gradient of 16 or more records, which reach most rows of a small one, or by a tall shape.

**Fix.**

- The forward hook counts the inputs of each `Linear` layer that reads data. A column with at most two values is an indicator, and a layer with a rare one is a table of columns. The existing probe finds their support, from the layer's inputs.
  A layer without indicators is dropped after its first batch, and the hook with it.
- If the 16 records leave some entry of a parameter unread, they are repeated with the integer inputs of the first, and that gradient classifies it. One record's gradient was tried first: with sparse features and a squared error, it refused 30 of 36 hand-written dense networks.
- A shared buffer with a table's shape that changes by more than a cast is refused.
- `set_holdout` writes NaN into every eighth row of a numpy tensor. In a dense tensor that reaches all scores, and in a table some.

| Option | Verdict |
|---|---|
| Judge any matrix by the steps in which a row had a gradient | Not built. A large batch reads every row in every step, an oversampled fraud looks frequent, and a standardized one-hot column has a gradient from every record |
| Find the columns by the probe's gradients | Not built, for the last reason |
| Count distinct inputs of the layer | Not built. A layer that receives only the merchant has one distinct input for each |
| Raise if a one-hot layer has no labels | Not built. It would stop every loop with a rare flag and a focal loss. Such a loop omits only the columns below 1% of the draws, with a warning |
| Refuse a numpy tensor whose update leaves rows unchanged | Not built. Inactive units and frozen rows do that too |

**Open.** The cases of [later finds](one-hot-guard-was-switched-off.md). A one-hot layer that is compiled or scripted, of a copy or after a normalization layer; small buffers; numpy tables without a holdout.

**Cost.** A one-hot layer now costs what a table does, on a wider batch: with 2,000 indicators and 256 records, a step took 6 to 14 ms of CPU time instead of 4, and a submit 11 to 20 ms more (two runs on a loaded core).
A model without indicators is not measurably slower. A numpy holdout with categories costs two small score calls for each long tensor, once.

**Tests.** In `tests/privacy/test_torch_support.py`, those from `test_one_hot_linear_layer_is_guarded` to `test_buffer_that_training_writes_by_category_is_refused`. In `test_table_updates.py`,
`test_one_hot_layer_has_the_supported_columns` and `test_numpy_table_that_is_not_tall_is_found_by_the_holdout`.
