# A test's adversary sometimes forged a commit that the test did not ask for

- **Found by** a developer (a model), in one run at a load average of 95.
- **Symptom.** `test_replica_that_withholds_its_signatures_stops_nothing[no signature]` timed out. The honest replicas logged that the ledger's head had the valid signatures of 1 replica.
- **Wrong guess.** That the adversary put its junk answer into the certificate. The certifier verifies its own replica's signature too.
- **Cause.** The fixture. `FaultyReplica` signed any statement alone after 1 s without a quorum. When its own turn to commit came, and an honest step was late,
  it wrote an invalid head into the ledger. That is the documented way to stop the store, and every test that commits beside the adversary was exposed to it.
- **Fix.** It signs a step alone only with `forges_commits`, which the tests of a faulty ledger writer pass.
- **Test.** `test_committer_that_withholds_its_own_signature_waits_for_a_late_signer` forces that order. With the old fixture, it gives the same log line.
  The old adversary remains in `test_committer_that_signs_its_step_alone_does_not_stop_the_store`, which is expected to fail.
