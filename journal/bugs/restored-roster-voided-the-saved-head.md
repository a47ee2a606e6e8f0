# A restored roster made the store ignore the admin's saved head

- **Found by** a developer (a model), while reading `store recover`.
- **Symptom.** An admin pinned a version, and then revoked the replica certificate that had signed the saved head. After a restore, `store recover`
  reported the pin as lost, but withdrew no number. The pinned number was then used again, unless a trainer presented a later head.
- **Cause.** The command restored the revocation before it presented the head, and the store ignores a revoked signer.
- **Fix.** It presents the head before the rosters too. The second presentation covers a signer that a lost roster adds.
- **Test.** `test_saved_head_proves_a_loss_although_a_lost_roster_revokes_its_signer` in `tests/operations/test_recovery.py`.
