# A full disk under standard output printed a traceback

**Found by** an independent tester of the data connectors (a model).

**Symptom.** `volary score > /dev/full` ended with a traceback.

**Cause.** Only `--output` translated a failed write.

**Fix.** Standard output is flushed within the command, and a failure is an error that names the cause.

**Cost.** None.

**Test.** `test_full_standard_output_is_an_error_without_a_traceback`.
