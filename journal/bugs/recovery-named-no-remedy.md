# Recoveries stopped without naming the remedy

**Found by** an independent tester of the operator's tools (a model). Nothing was lost.

| Trigger | Symptom | Fix |
|---|---|---|
| The replicas' old certificates were revoked after the backup | `store recover` failed with "0 of 3 replicas would serve" | It names the replicas, and says to install their renewed certificates and repeat it |
| A flipped bit in the admin's saved head | `signature_invalid`, with no file name | The command verifies the head itself, and names the file |
| A lost roster replaced a member's key, and the store has a different successor | The list said only to update the certificates, so the old key stayed valid | It also lists `revoke MEMBER --old-certificates` |
| A read-only change log holds such a roster | `store recover` and `revoke` referred to each other | The warning says that the file blocks roster commands until it is deleted |

**Not chosen.** Resuming the store in the first case, as for a change of the replicas. The later lost rosters, with their revocations, would
then have to be repeated by hand.

**Tests.** `test_recovery_asks_for_the_renewed_certificates_of_the_replicas`, `test_damaged_saved_head_is_named` and
`test_lost_revocation_of_a_key_is_listed_with_its_renewal` in `tests/operations/test_recovery.py`. The warning's text has no test.
