# An admin with a new key in a new directory lost its pins in a restore

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** An admin pinned a version, renewed with a new key in another directory, and revoked its old certificate. After a restore,
  `store recover` with the new file said nothing of the pin, and retention deleted the version.
- **Cause.** The change log lies beside the key, so the new file had an empty one. Only the revocation of a whole admin saved the current pins.
- **Fix.** The revocation of any admin's certificate saves them. The manual says to keep a new key beside `admin.changes/`.
- **What remains.** Only the old directory records the earlier rollbacks. The old file can run `store recover` too, and lists them once it is revoked.
- **Test.** `test_pin_is_restored_with_the_files_of_a_renewal_in_another_directory` in `tests/operations/test_recovery.py`.
