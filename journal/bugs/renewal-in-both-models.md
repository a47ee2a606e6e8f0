# A renewal in both models left a certificate that one refused

- **Found by** an independent tester of the membership fixes (a model). `revoke --old-certificates` had been run in only one of two models. Both `renew`
  commands then succeeded, and the first model answered `not_a_member` to the returned file.
- **Cause.** A model that lists two fingerprints prolongs the newer certificate, and one that lists a single fingerprint issues a new one. Both write the same file.
- **Fix.** If another model lists the saved certificate as the newer of two, it is prolonged.
- **Test.** `test_renewal_fits_both_chains_if_only_one_revoked_the_old_certificate`.
