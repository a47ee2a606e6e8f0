# `create-successor` ignored the admin's proof of lost versions

**Found by** the lead developer as a lead, and shown on real processes by an independent tester of the operator's tools (both models).

**Symptom.** An admin pinned version 2. The store was restored from an older backup and committed another version 2. `create-successor` accepted an
export of that version, although the admin's directory proved the loss.

**Cause.** The command compared the saved rosters with the store, but did not present the saved heads.

**Fix.** It presents them, as `pin` and `rollback` do. The store halts, and the command writes no file. After this admin's own recovery, another admin's
revocation can still be lost, so the command also refuses while the newest saved head has a higher roster number than the store.

**Tests.** `test_successor_is_refused_if_the_store_has_lost_a_saved_head` and the next one in `tests/operations/test_recovery.py`.
