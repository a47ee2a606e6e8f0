# Renewing the admin's certificate locked it out of the other model

**Found by** an independent tester of administration (a model).

**Symptom.** After `renew` of the admin in one model, every command in the other failed with `not_a_member`.

**Cause.** Both models' files name `admin.crt`, which received a fingerprint that only one roster listed.

**Fix.** An admin's renewal of its own key extends its certificate, which keeps the fingerprint. No roster change may
remove the certificate that signs it while its admin stays a member.

**Cost.** `revoke --old-certificates` does not revoke the earlier certificate of that same key.

**Tests.** `test_both_chains_accept_the_shared_certificates_after_each_command` and
`test_admin_cannot_revoke_the_certificate_that_it_uses`.
