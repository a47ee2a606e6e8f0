# The `set` commands that `store recover` listed gave another K

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A lost `set -K 5 -f 2` was listed as two commands. They gave K = 8, and six trainers committed nothing.

**Cause.** `set -f` without `-K` makes K = 4f. A lower K alone can also be invalid under the old f.

**Fix.** All lost parameters are one command, which has `--buffer-size` whenever it has `--max-byzantine-count`.

**Test.** `test_listed_commands_restore_the_lost_parameters` in `tests/operations/test_recovery.py`.
