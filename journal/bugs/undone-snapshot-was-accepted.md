# One replica made a trainer load undone parameters as the newest version

**Found by** an independent tester of the guards (a model).

**Symptom.** After a rollback, a replica served the true, certified snapshot of an undone version, and listed the rollback's number in the poll's `lost_versions`.
The trainer's version 20 differed from the store's by 62, and stayed wrong after the replica had stopped.

**Cause.** A snapshot's certificate proves only that some version had these parameters. The rollback's `model_hash` was the only check that the target derives from them, and the unsigned hint skipped it.

**Fix.** Each route, also a rolling download, compares the certificate with the head's chain, and refuses a snapshot that a rollback has undone. That happens inside the attempt,
so the next replica is asked. A rollback's hash is checked whatever the hint says. The hint now only keeps an intermediate version from being announced, and audits read the certified list.
Putting it into the head's certificate would have changed a statement that replicas of 0.8.0 sign during a rolling upgrade.

**Cost.** None: the route needs the same manifests.

**Test.** `test_snapshot_of_an_undone_version_is_refused` in `tests/client/test_false_answers.py`.
