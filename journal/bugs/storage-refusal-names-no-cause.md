# A refusal after a disk fault named no cause

**Found by** an independent tester of the core (a model).

**Symptom.** Its message was only `OSError` or `OperationalError`.

**Cause.** Unexpected errors were reported by their type alone, to keep paths out of responses.

**Fix.** The message adds the system's or SQLite's description, without the path.

**Cost.** None.

**Test.** `test_refusal_after_a_storage_error_names_its_cause`.
