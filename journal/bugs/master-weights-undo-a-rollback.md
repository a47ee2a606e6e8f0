# Master weights undo a rollback (open)

**Found by** an independent tester of the clients (a model), on real processes.

**Symptom.** Trainers had bfloat16 parameters and float32 master copies. After a rollback to version 0, and with a learning rate of 0,
AUPRC returned to 0.99. The control stayed at 0.11.

**Cause.** Each step overwrites what `synchronize()` wrote, so each update is the private model minus the version.

**Partial fix.** docs/sdk.md has the code that copies the SDK's changes to the master weights. A loop without it is not detected.

**Rejected by analysis.** The SDK cannot see the optimizer. It could refuse parameters that return close to their values before
`synchronize()`, but that needs another copy of the model, and honest training also returns to a local optimum.

**Test.** `test_master_weights_do_not_undo_a_rollback` runs the page's code, and is expected to fail without it.

**Superseded** by the mechanism in [sdk-jumps.md](../sdk-jumps.md), which has its own tests.
