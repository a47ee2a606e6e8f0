# After a restore, the renewed admin could not recover the store

**Found by** an independent tester of the recovery tools (a model).

**Symptom.** `store recover` failed with `not_a_member`.

**Cause.** The restored roster listed only the admin's earlier certificate, which `renew` had overwritten.

**Fix.** `PUT /v1/recover/roster` also accepts an unlisted certificate of a listed admin's ID. The body authorizes itself:
it must be the child of the current roster, signed by an admin that this roster lists. Every other answer to such a caller
is `not_a_member`. The command tries its [saved rosters](restore-undoes-revocation.md), newest first.

**Rejected.** Falling back to the earlier certificate. It fails after a change of key, or once that certificate has expired.

**Cost.** A renewal by release 0.6.0 saved no roster, so a backup from before it still needs a second admin or the old
certificate.

**Test.** `test_admin_with_a_lost_certificate_recovers_the_store` in `tests/operations/test_recovery.py`.
