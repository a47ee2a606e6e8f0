# A revocation lost every roster race while a replica was silent

**Found by** an independent tester of the fixes (a model). Release 0.6.0 does not have this bug.

**Symptom.** One of three replicas was paused, and a script ran `consortium add` without a break. `consortium revoke` of an admin failed with `roster_conflict` after 19 s.

**Cause.** Each attempt saved the replicas' heads between reading the roster and replacing it. The silent replica made that take 2 s, in which another change always won.

**Fix.** Only the first attempt saves them. They are saved again once the store has accepted the roster.

**Test.** `test_revocation_succeeds_although_the_roster_changes_whenever_it_saves_heads` in `tests/operations/test_recovery.py`.
