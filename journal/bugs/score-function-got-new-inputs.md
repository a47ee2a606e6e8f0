# A score function that worked with 0.6.0 ended the training program

**Found by** an independent tester of the clients (a model), with a PyTorch trainer and a real store. The fixer (a model) found cases 2 and 3 by
comparing the calls with those of 0.6.0, and showed them only in one process. All three are regressions that no release had.

**Symptom.** With six held-out frauds and a module that ends in `.squeeze()`, `synchronize()` raised `InputError` after a few seconds.

| Case | Cause | Fix |
|---|---|---|
| 1 | With two or three detected frauds, the defence's search tested its trigger on a single record. The guard covered only the tail of a longer matrix | `Holdout` pads every batch to three records, the size that `set_holdout` checks. It adds real records, since copies would have no variance |
| 2 | The search kept its triggers when the holdout was replaced, and passed a category outside the new range, or a NaN that the new column lacks | The search omits those triggers. Training still uses them, as in 0.6.0 |
| 3 | A paused evaluation called the previous score function after `set_holdout`, when its resources may be closed | An exception then drops the evaluation with a warning |

**First fix of case 3.** It also swallowed the exception of a postponed signal handler, as an independent tester of the fix (a model) showed.

**Not chosen.** Dropping the paused evaluation at each `set_holdout`: a loop that replaces its holdout often would never finish a slow evaluation.

**Other differences from 0.6.0.** Numbers stay within the range that 0.6.0 tried, and the types and shapes are the same. A record can have more than
three altered values, and records are altered from two detected frauds on instead of six. The defence needs both.

**Tests.** `tests/evaluation/test_score_function_inputs.py`.
