# A revoked replica certificate was accepted in another encoding

- **Found by** reading the client's check, and reproduced with a certificate whose signature (r, s) was replaced by (r, -s).
- **Symptom.** A client accepted a head that was signed with the key of a certificate that its roster had revoked. Uploads were not affected,
  since they go only to certificates that the roster lists.
- **Cause.** `revoked_fingerprints` is a list of refused hashes, and the hash covers bytes that the authority's signature does not.
- **Fix.** The client rebuilds both certificates that the authority can have issued from the signed part, and checks their hashes too.
- **Not chosen.** Hashing only the signed part would change every fingerprint in stored rosters.
- **Test.** `tests/client/test_revoked_signer.py`.
