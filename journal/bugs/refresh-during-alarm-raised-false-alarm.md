# A data refresh during a long alarm gave the restored model a false alarm

**Found by** an independent tester of the links and clients (a model).

**Symptom.** Trainers changed their holdouts after 128 evaluations of a ruined model. After `rollback --best`, the `regression` alarm returned,
and no further rollback ended it.

**Cause.** Trainers had dropped their old references, and the store the figures from before the alarm. Each new baseline therefore derived from
the ruined version, on which all banks are equally bad. On a good version, the banks with difficult frauds were then far below their baselines.
The same happened without a rollback, and to trainers that joined or lost their state during an alarm.

**Fix.** During any alarm, trainers keep their references, and the store keeps up to 64 figures from before it. The trigger probe still ignores a
reference that is too old. A baseline that still derives from a version 10 points below the best is provisional:

- It counts for no local fall, and not in the mean if the other trainers have a quorum.
- It is derived again while the others have a quorum, and once the quality has recovered.
- A rollback to the best version or an earlier one deletes it.

**Limit.** If most baselines are provisional, the first version after that rollback is assumed to equal the restored one.

**Cost.** One optional field of the state. During a long alarm, the status omits the alarm's earlier figures instead of those before it.

**Test.** `tests/evaluation/test_refresh_during_alarm.py`. The tester's script counted the figures in one status, so it was adapted to count
across polls.
