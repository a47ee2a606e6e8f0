# An aggregator stopped verifying, and health stayed `healthy`

**Found by** an independent tester of recovery (a model); the cases after a loss by reading the code (a model).

**Symptom.** After all three replicas had moved, the aggregator verified nothing more. After `store recover` it exited if
it held a result for a lost version. If its stored report named a lost head, it exited at every start and every audit failed.

**Cause.** It never read the roster. An answer that contradicted an earlier one ended the process. Health ignored verification.

**Fix.** A second task follows the rosters that a majority of the replicas name. A contradiction is logged and the results
are recomputed. A report on a head that the store declares lost keeps only its alarms for earlier versions. An aggregator
saves a report when it first starts, and from then on health warns of recent versions that nobody recomputed in time.

**Cost.** Two small requests a second per aggregator. The confirmations in a report on a lost head are dropped, because a
lying replica could otherwise have them signed for another chain. An audit with an aggregator's file also enables the warning.

**Tests.** `tests/operations/test_aggregator_progress.py`.
