# A recovery gave up a pin or the head because of a read error

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** One delta gave `EIO` during `store recover`. The command reported a lost pin as gone and exited with 0, and retention later deleted the intact version.
After a lost majority, `EIO` on the survivor's deltas made it roll the head back to version 0.

**Cause.** Status lists a version as unrecoverable whether its files are destroyed or unreadable. The [earlier fix](recovery-rolled-back-an-unreadable-head.md) changed only
the holder's answer to a download, and the two empty replicas still answered `not_found`.

**Fix.** A replica's inventory states whether it has an unreadable delta or snapshot. While one does, `store recover` and `reset-evaluation` give up no version, and fail with
the replica's name. `store recover` first completes its other steps.

**Cost.** An unreadable file that the version does not need has the same effect, until it is repaired or deleted. The store has resumed by then, so the command must be
repeated before the version of a lost pin expires.

**Tests.** `test_recovery_does_not_roll_back_a_head_whose_only_holder_cannot_read_it` and the next one in `tests/store/test_transient_read_errors.py`.
