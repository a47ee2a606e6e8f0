# One witness request blocked a replica for minutes

- **Found by** an independent tester of the HTTP API (a model). An observer's `POST /v1/witness` stopped commits for over 90 s.
- **Cause.** The store computed the fingerprint of the witness's certificate before it checked the issuer. The fingerprint of an extended
  certificate needs the keys of the certificates that it embeds, and `cryptography` tests a Diffie-Hellman modulus for primality when it
  loads one: 35 s for 8,192 bits, on the event loop. The client had the same order for signed heads, and `consortium add` for signing
  requests.
- **Fix.** The store and the client verify issuer and signature first. No key is loaded unless its algorithm identifier is that of an
  elliptic curve key.
- **Cost.** One signature check for a witness of a revoked replica. A witness of another authority gets `signature_invalid`, not 204.
- **Tests.** `tests/identity/test_untrusted_input.py`. They use a key that raises when it is loaded, so they measure no time.
