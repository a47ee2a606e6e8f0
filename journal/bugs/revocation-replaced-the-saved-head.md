# A revocation replaced the saved head of a pin with one that proved nothing

- **Found by** an independent tester of the last fixes (a model).
- **Symptom.** After a backup, an admin pinned version 3, added a replica, and revoked another through the new one. After a restore,
  `store recover` withdrew no number, and version 3 later exported a second model.
- **Cause.** The change log kept one head, and the [second fix](restored-roster-voided-the-saved-head.md) of an earlier bug replaced it at a revocation.
  The restored store ignored the new signer, since the roster that added it could not be restored while a replica was off.
  A pin through an added replica had the same gap, and an interrupted revocation saved no head.
- **Fix.** The change log keeps the newest head of each signer, and commands present them all. A pin, a rollback and a revocation ask every replica
  for its head. A revocation does so both before and after it is sent, so it also halts a restored store that has lost one of this admin's heads.
- **Cost.** A replica that stays listed and does not answer delays a pin or a rollback by up to 2 s, and a revocation by up to 4 s.
- **What remains.** If no replica of the backup answered the command, and the roster that adds its signer cannot be restored, the number is used again,
  unless a trainer presents a head from a listed replica. `store recover` still reports the pin as lost. Asking every replica was the attempt. The store
  cannot simply accept an unlisted signer, since a revoked key could then halt it.
- **Tests.** In `tests/operations/test_recovery.py`: `test_head_of_an_added_replica_does_not_replace_the_head_of_a_pin`,
  `test_pin_saves_the_head_of_each_running_replica`, `test_interrupted_revocation_has_saved_the_head`,
  `test_revocation_after_a_restore_presents_the_head_of_the_revoked_signer_first` and, expected to fail,
  `test_pinned_number_is_lost_although_only_an_added_replica_signed_its_head`.
