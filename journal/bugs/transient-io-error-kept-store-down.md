# The store stayed down after 20 s of failing fsyncs at a majority

- **Found by** an independent tester of the clients' history (a model). `status` advised "Lost majority", although a restart sufficed.
- **Cause.** The supervisor inspected the etcd directory once. An `EIO` made it suspect, and a suspect majority waits without a limit.
- **Fix.** While the state results from an `EIO`, the waiting supervisor inspects the directory again. Beside a quorum it rejoins, as before.
- **Test.** `test_majority_starts_when_fdatasync_works_again`.
