# A rollback raised every trainer's memory at once

**Found by** the [full-size run with faults](../full-size-faults.md), in which the kernel ended 44 trainers of 50M parameters.

**Symptom.** A trainer took up to 1.48 GB after a rollback instead of 0.85.

**Cause.** Replacing the model turned each undo log into a copy of 200 MB. The copies then moved to files, and an evaluation loaded the whole table of both versions that it compares. Saving a reference from a file took a further copy.

**Fix.** A rollback or a snapshot closes the undo logs, since the history has their versions, and a rollback makes most of them useless. The reference model reads only a batch's rows from a file of 32 MiB or more. A reference is saved in chunks.

One `volary train` process with 100,000 records and an embedded store, one run each, sampled every 5 ms:

| | Peak before the rollback | Peak in the next 70 s | CPU time in those 70 s | Evaluations |
|---|---|---|---|---|
| Before | 863 MB | 1,088 MB | 8.5 s | 5 |
| After | 876 MB | 877 MB | 8.0 s | 6 |

That run reached only one of the three copies. The full-size run was not repeated.

**Cost.** A reference that is still needed, as during an alarm, is rebuilt from the history, which takes one copy for that time, as after a restart. Rows of a file that is not in the page cache are random reads.

**Tests.** In `tests/evaluation/test_undo_log.py`: `test_replaced_model_leaves_no_copy_and_the_history_has_the_versions`, `test_reference_is_saved_without_a_copy_in_memory`, and the end of `test_reference_model_reports_the_same_figures_without_a_write`.
