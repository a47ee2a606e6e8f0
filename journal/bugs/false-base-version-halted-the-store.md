# One replica's signature halted the store

- **Found by** an independent tester of the guards (a model).
- **Symptom.** A replica had an honest one sign the acknowledgement of a merged update with a `base_version` of 2^53 - 2. Once that version was
  archived, it presented the certificate as a witness, and the store halted.
- **Cause.** For an update with an outcome, the signer compared only the trainer. The halt then used `base_version` to skip the archive.
- **Fix.** The signer reads `base_version` from the version's record. A halt follows only a search of the whole archive, since certificates of 0.8.0 may be false.
  No record holds `sequence`, so it stays unchecked; only its trainer reads it.
- **Cost.** A replica that still lacks a part of the archive cannot halt the store for a lost update. It answers `unavailable`, and the client asks another.
- **Test.** `test_false_base_version_of_an_archived_update_is_not_signed_and_halts_nothing` in `tests/store/test_archiving.py`, and
  `test_acknowledgement_of_a_merged_update_is_signed_only_with_its_base_version` in `tests/store/test_faulty_replica.py`.
