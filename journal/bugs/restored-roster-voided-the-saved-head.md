# A restored roster made the store ignore the admin's saved head

- **Found by** a developer (a model), while reading `store recover`.
- **Symptom.** An admin pinned a version, and then revoked the replica certificate that had signed the saved head. After a restore, `store recover`
  reported the pin as lost, but withdrew no number. The pinned number was then used again, unless a trainer presented a later head.
- **Cause.** The command restored the revocation before it presented the head, and the store ignores a revoked signer.
- **Fix.** It presents the head before the rosters too. The second presentation covers a signer that a lost roster adds.
- **Second find.** An independent tester of the operator's tools (a model) showed that the number was still used again if another admin held that head,
  or if the admin's own certificate had been renewed after the backup. In both cases the revocation is restored before the head can be presented.
- **Second fix.** A roster change that revokes a replica's certificate saves the current head, from a replica that stays listed. So the admin that
  restores the revocation holds a valid head that is at least as high.
- **Cost.** More requests in such a command, whose failure logs a warning. The second fix caused [another bug](revocation-replaced-the-saved-head.md).
- **Tests.** `test_saved_head_proves_a_loss_although_a_lost_roster_revokes_its_signer`,
  `test_number_that_another_admin_pinned_is_lost_although_a_lost_roster_revokes_its_signer` and
  `test_head_saved_at_a_revocation_is_signed_by_a_remaining_replica` in `tests/operations/test_recovery.py`.
