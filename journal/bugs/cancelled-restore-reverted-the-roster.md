# A cancelled restore reverted the roster in every later one

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** After `prepare`, `sign` and `cancel`, the admin raised K and f and lowered S. A real restore returned to the old values, and dropped the record counts. A moved replica got its old URLs, so the store never started.

**Cause.** `sign` saves the epoch's roster in the admin's log, and the roster with the highest number was the base of the next one.

**Fix.** The base is the newest descendant of the head's roster that is not an epoch's first, since only a store can have confirmed any other. An epoch's first roster still contributes its members and revocations,
because it may have started on disks that are gone, but no setting or address. The address check between models ignores it too.

**Tests.** `test_cancelled_restore_changes_no_later_roster` in `tests/operations/test_restore_rosters.py`, and `test_restore_sequences.py`.
