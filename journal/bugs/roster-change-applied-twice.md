# A roster change whose response was lost was applied again

**Found by** an independent tester of the core (a model), by reading the code.

**Symptom.** If another change followed before the retry, `revoke` failed with "neither a member nor a bank" although it
had worked.

**Cause.** The retry got `roster_conflict`, which the command took for a lost race.

**Fix.** After a conflict, the command looks for its own roster in the store's roster chain.

**Cost.** One more read per conflict.

**Test.** `test_change_whose_response_was_lost_is_not_applied_again`.
