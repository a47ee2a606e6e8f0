# A re-added trainer let the store resume before a lost revocation was restored

**Found by** an independent tester of the recovery fixes (a model).

**Symptom.** The backup held a pending update of a trainer that was later revoked and added again. `store recover` resumed
the store without the rosters after that one, so a trainer that they revoke could write.

**Cause.** An ID is added again only after a version has rejected its pending update, and a halted store commits none.

**Fix.** The halted store writes a seal that discards every pending update. Nothing enters its inbox, so one seal covers
all further rosters.

**Cost.** In that case, the other updates that were pending in the backup are `buffer_discarded` too.

**Test.** `test_pending_updates_of_readded_trainers_do_not_delay_a_lost_revocation` in
`tests/operations/test_recovery.py`.
