# The residual of old work was merged under a fresh base version

**Found by** an independent tester of the SDK (a model).

**Symptom.** A trainer submitted dense work, idled for five times S versions, and then submitted new work. 95% of that
update's entries were the old work, and it was merged at full weight. An update that was refused as stale left the same.

**Cause.** Only unsubmitted work had a version. The 98.5% that an update omits had none, so it never expired, and a
trainer that submits regularly carried it for ever, reduced by 0.9 per update.

**Fix.** Every holder of work now has the version on which its oldest part began:

| Holder | Its version | It is dropped |
|---|---|---|
| The parameters, and work that `flush()` or an exit moved out of them | The update's `base_version` | Over S versions behind the head |
| What updates omitted | `_residual_version`, also in the `residual` file | Over `submit_staleness` behind at a submit, a flush or an exit |
| An update that was rejected through no fault of its own | `_payload_version` | As the previous row |
| The outbox | The update's `base_version` | When the store refuses it |

The residual is dropped without the newer work in the parameters. That needs the base, which a large model recomputes
from the deltas. Where the two cannot be separated, the update declares the older version.

While the store is unreachable the head is unknown, so an update then carries no residual.

**Still open.** The store checks only `base_version`. An update that is submitted while the store is reachable, and then
delayed by over S/4 versions, can be merged with a residual of up to 1.75 S versions' age.

**Rejected.** Dropping the residual only after S versions without a submit leaves old work in every active trainer.
Always declaring the residual's version as `base_version` would make the `mean` rule discount fresh work up to tenfold,
and the store would refuse fresh work of slow banks because of the residual that it carries.

**Cost.** Error feedback restarts about every 96 versions at the default S. A model of over 8M parameters that are not
float32 in main memory keeps a copy of its base, which is one more model of memory, and rebases by it.

**Test.** `tests/trainer/test_work_age.py`.
