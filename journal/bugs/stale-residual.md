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
| What updates omitted | `_residual_version`, also in the `residual` file | Over S/2 versions behind at a submit, a flush or an exit |
| An update that was rejected through no fault of its own | The update's `base_version` | As the previous row |
| The outbox | The update's `base_version` | When the store refuses it |

The residual is dropped without the newer work in the parameters. That needs the base, which a large model recomputes
from the deltas. Where the two cannot be separated, the update declares the older version.

While the store is unreachable the head is unknown, so an update then carries no residual.

**First attempt.** Updates declared the base of their new work, and carried a residual of up to 3S/4 versions' age. The store
checks only `base_version`, so a second tester (a model) delayed an upload by 14 versions at S = 16, and 3,904 of its 3,905 merged
entries were 25 versions old. The same tester showed that work which an exit or a flush moves into the residual took the residual's
age, and was discarded when 7 versions old.

**Second attempt.** `base_version` is the version of the update's oldest part, so the store's own checks cover all of it. To keep fresh
work from being refused for its residual, that is dropped at an age of S/2, or of S minus twice the versions that the last update
took. Before work joins it, it is dropped if it is over S/8 older. The default rule already discounts by `rebased_version`. `mean` now does
too, or it would discount fresh work up to eightfold.

**Rejected.** Dropping the residual only after S versions without a submit leaves old work in every active trainer. A second version in the
header would change update IDs and the inbox's format during a rolling upgrade.

**Cost.** Error feedback restarts about every 64 versions at the default S, and a bank whose uploads take over S/4 versions has little of it. An
update that is unexpectedly delayed by over S/2 versions can be refused. Staleness in records and the dashboard is that of the oldest part.
A model of over 8M parameters that are not float32 in main memory keeps a copy of its base, which is one more model of memory, and rebases by it.

**Test.** `tests/trainer/test_work_age.py`.
