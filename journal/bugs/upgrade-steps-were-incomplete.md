# The upgrade steps could not be followed as written

**Found by** an independent tester of the upgrade (a model), who followed the changelog on real processes.

**How it showed.**

1. With one environment per machine, as the deployment guide has it, upgrading the aggregator replaced the files under a running replica of 0.8.0. After a pause of 20 s that replica never rejoined, in 2 of 2 runs. With a second environment it did.
2. The first step applied every incompatible change, but options such as `adapt --trainer` and `set_supported_rows` do not exist in 0.8.0.
3. The admins' machines came last, after the trainers, although a rollback needs the new command once the last replica is upgraded.
4. The refusal of a CSV trailer with only a row count was not among the incompatible changes.

**Cause.** A node starts its children with `python -m volary...`, so they come from whatever is installed then, and the two releases' messages differ. The other three were errors of the text.

**Fix.** The changelog and [operations](../../docs/operations.md#rolling-restart) prescribe a new environment, and the steps have a new order. The code that fails is that of the running 0.8.0, so no change of this release could help.
An installation over a running node of this release will fail in the same way.

**Test.** None for the text. `benchmarks.upgrade` uses two environments, which is why it never showed the first fault.
