# An oversized witness disabled a trainer for good

**Found by** an independent tester of the core (a model).

**Symptom.** Trainers ended with `Maximum request body size 65536 exceeded`, at every start. One storage node had added 70 KB of zeros as a cosignature to a true acknowledgement.
With no liar, a version that deferred 740 updates had the same effect through its manifest.

**Cause.** A client saved the certificate as it came, and presents it with the manifest before its first request. Only a later answer would have replaced it.

**Fix.** A client saves only valid cosignatures. If a witness exceeds the limit, it removes the invalid ones, which repairs saved records, and then the manifest.

**Cost.** Without the manifest, a reverted store still halts, but cannot tell from this witness which numbers it has used again.

**Tests.** `test_padding_of_a_certificate_is_not_saved` and `test_client_starts_with_an_oversized_witness`.
