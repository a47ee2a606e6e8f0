# Replicas adopted a roster that no admin had signed

**Found by** an independent tester of the guards' fixes (a model).

**Symptom.** A replica wrote the hash of its own roster to the ledger, and served the blob only at each peer's second request. Both honest replicas adopted it, and a revoked aggregator read an update.

**Cause.** `RosterVerifier` passed the hash of a missing roster on unverified, and expected the caller's own read to fail too.

**Fix.** It raises, so only a verified hash reaches the view. It does not fall back to the last verified roster, since a destroyed one may hold a revocation.

**Test.** `test_roster_that_is_withheld_from_its_verification_is_not_adopted` in `tests/store/test_faulty_ledger_writer.py`.
