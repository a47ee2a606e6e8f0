# A restore silently undid a revocation

**Found by** an independent tester of the recovery tools (a model).

**Symptom.** After a restore and `store recover`, a revoked trainer's updates were merged, and no command mentioned it.

**Cause.** Nothing outside the store recorded roster changes, pins or rollbacks.

**Fix.** An admin's commands save them beside the admin's key. `store recover` sends the lost rosters again while the store
is still halted. They are the original signed objects, so the roster chain, the audit and the trainers' roster numbers stay
valid. It also restores pins, and reports what it cannot restore. A witness states the client's roster number, so that a
recovery reports changes that this admin has no copy of.

**Rejected.** Taking the roster from the trainers. They hold only the newest, and the chain needs every link.

**Cost.** The admin's directory grows by one roster per change, and a roster command reads the roster three times. The
roster number in a witness is not signed, so a trainer can add a false warning to a recovery.

**Tests.** The last four in `tests/operations/test_recovery.py`.
