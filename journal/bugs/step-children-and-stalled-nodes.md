# Three faults around the step's child processes

**Found by** the developers of the step driver (models), by reading. None gave a wrong version.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A buffer entry with another trainer's header ended the local step's process at each attempt | `FalseEntryError` was not caught | The process answers with the error | `test_a_false_entry_does_not_end_the_process_of_the_local_step` |
| After a renewal replaced the replica's files, a restarted driver was refused until the roster listed them, and the replica computed each step itself | The driver read the files at its own start | The replica keeps their contents, and passes them in anonymous memory files | `test_a_restarted_driver_has_the_credentials_with_which_its_replica_started` |
| A replica that had been cut off left healthy storage nodes out of its steps for 60 s | It kept asking for a version that was committed, which the nodes no longer compute | A replica that lost its quorum during a step blames no node | `test_a_replica_that_lost_its_quorum_during_a_step_blames_no_node` |
