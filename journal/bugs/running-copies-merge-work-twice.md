# Two running copies of a state directory merge its saved work twice (open)

- **Found by** an independent tester of the clients (a model), on real processes. Release 0.6.0 does the same.
- **Symptom.** Both copies start before either submits. The saved work moved the model by 1.71 instead of 1. The copies also renumber their
  updates in turn, so `volary outcome` does not know the ID that `submit()` returned. All 632 units of later work were merged once.
- **Cause.** A trainer compares its sequence number with the store's only at its start, and drops saved work only then.
- **Not built.** Dropping an update at a later mismatch would lose its new work too, since the payload mixes both.
- **Test.** `test_saved_work_is_merged_once_from_two_running_copies` is expected to fail.

**Superseded** by the mechanism in [sdk-work-once.md](../sdk-work-once.md), which has its own tests.
