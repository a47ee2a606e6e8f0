# The removal of a voter during a comparison of the ledgers stopped a replica

**Found by** one failure of `test_running_and_stopped_replica_can_be_revoked_together_while_a_third_is_down` on busy cores, which a model traced by reading the code.

**Symptom.** The replica that removed two voters logged that the ledgers differ, and refused every write. With one more replica down, no majority could confirm it again.

**Cause.** A peer reported its state, and was then removed. The replica's own state, which is read last, no longer listed that peer, so it counted as a confirmed member of another cluster.

**Fix.** A comparison during which the members changed has no result, and is repeated.

**Test.** `test_removal_of_a_voter_during_a_comparison_keeps_the_ledger_confirmed` in `tests/store/test_replica_membership.py`.
