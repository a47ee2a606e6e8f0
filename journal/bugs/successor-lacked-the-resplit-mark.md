# A successor without `.resplit` held out trained records

**Found by** an independent tester of the trust fixes (a model). Release 0.8.0 has it too.

**Symptom.** A trainer lacked its predecessor's `holdout_split`. After a successor added the first timestamp column, 6,997 of its 8,754 reserved records had trained.
After a column was dropped from version 0 of a successor, it held out 3,976 present records by new fingerprints. Neither case gave a warning.

**Cause.** `create-successor` compared only the fingerprints, although the time column selects the split too. It took an export without a version above 0 as untrained, and ignored `--model`.

**Fix.** It also compares `timestamp_columns`, for `--schema` and for a reference model in `--model`. An export is untrained only if it has the weights that its seed generates, which is the trainer's rule.

**Cost.** Without the file, the holdout is empty until new records are final. That includes a trainer whose own `time_column` stays the same, and the successor of an untrained successor with other columns.

**Not fixed.** A successor that 0.8.0 created has no mark, and a bank outside the first roster counts as new, even if it trained the predecessor.

**Test.** `tests/operations/test_successor_split.py` and `test_split_change_is_found_for_a_model_file`.
