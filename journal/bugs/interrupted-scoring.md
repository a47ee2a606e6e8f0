# Ctrl-C after holdout scoring turned an older version into work

**Found by** an independent tester of the SDK (a model).

**Symptom.** A trainer that had never trained sent thousands of entries that undid other banks' progress.

**Cause.** Scoring loads a version into the parameters and then restores them. After an interrupt in the restore,
`__exit__` took the difference for local work.

**Fix.** Signals wait during the restore. The copy is kept until a restore has completed, and every call that reads
work first repeats an unfinished one. The real work therefore survives too.

**Cost.** None.

**Test.** The `scoring` case of `tests/trainer/test_interruption.py`.
