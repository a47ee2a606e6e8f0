# A fault in a step selected a replica that computed none

**Found by** an independent tester of the core (a model), in `full_size_faults.toml` at 20M parameters.

**Symptom.** The run exited with 1 although every promise held: `kill_mid_step` observed no step within 45 s.

**Cause.** The test bed selected a random replica, but a hash of the version number selects the one that computes a
step. With five replicas and four versions in 45 s, the fault misses in 0.8^4 = 41% of the runs.

**Fix.** Such a fault, and one that targets the `step` process, selects the replica that ranks first for the version
after the next. If that one has another fault, it selects at random as before. The scenario and its timeout are
unchanged. Stopping the other replicas' step processes was rejected, since it delays commits and interferes with
overlapping faults. An independent tester (a model) found that the first fix hit one replica although `count` was 2, so a
larger `count` selects at random as before.

**Test.** `test_step_fault_selects_replica_of_upcoming_version`.
