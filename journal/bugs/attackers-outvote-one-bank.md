# Attackers outvote one bank about its own records (partly open)

**Found by** [a model's search for attacks](../independent-search.md#1-outvoting-one-bank-on-its-own-records).

**Symptom.** `false_positives` teaches that one bank's legitimate records are fraud. On `payments` that costs up to 36 points of pooled
AUPRC under rule version 6, and 51 on a later seed. The other banks' records are hardly affected.

**Cause.** Only that bank's trainers can contradict a claim about the embedding rows that identify it, and they are fewer than f. The
attackers descend a loss, so they respond like honest trainers.

**Failed attempts,** besides those of the search. AUPRC on `payments` with 100 trainers, seed 1:

| Rule | Attackers absent | Attacked |
|---|---|---|
| Version 6 | 57.9 | 21.9 |
| With the response test, and less weight for similar groups | 58.0 | 21.8 |
| Also limit each row of a lookup table to the largest change that over f updates support | 51.9 | 38.1 |

That bound stops rare rows from learning, and still passes whatever the attackers and the bank's own trainers both change.

**An attempt that was undone (01357be, eb80c73).** The attack lives in the embedding rows of the bank's card products. Written into any other bank's legitimate
records, such a category turns them into alerts. So every trainer can measure the harm, and the harmed bank need not be believed. Trainers
write the category into records of both classes. They report the rate, and a rise of 10 points counts as a `regression`, so the version is not the
best. A new kind of alarm would not be decoded by release 0.6.0, which ignores the new fields of the report and the state.

AUPRC with evaluation on, after 600 s, on seeds that were not used for tuning. Three runs that were repeated after the last change of the
trigger defence differed by at most 0.2.

| Seed | 1301 | 1302 | 1303 |
|---|---|---|---|
| Before: attackers absent; attacked | 51.2; 40.8 | 60.8; 33.1 | 58.1; 22.4 |
| After: attackers absent; attacked | 51.0; 47.1 | 60.4; 60.5 | 57.3; 57.9 |
| The best version under attack, before; after | 41.2; 47.2 | 33.3; 60.6 | 22.5; 58.0 |

Tolerating an alert rate of 20% instead of 3% lost 1.6 and 5.0 more points on the two tuning seeds.

Seed 1301 still lost 3.9 points, and a tuning seed 2.9 and 12 of balanced accuracy.

**Why it was undone.** An independent tester of the fixes (a model) ran seven honest banks, of which some offer a channel with 30% fraud. No trainer can tell
that from the attack, so the others erased the true evidence. With the channel at two banks, their AUPRC fell from 0.46 to 0.20, with no alarm. With four, it
fell from 0.49 to 0.38, and a false alarm froze the best version. That loss needs no attacker, so it is worse than the bug. The generators have no such
column, which is why the honest simulations lost only 0.4 points.

**Fix.** With f > 1, an entry of a lookup table that at most 2f updates change is now its largest increase minus its largest decrease, over the size of the
buffer. Numbers no longer count there: f attackers move it like one trainer, and one trainer of the harmed bank pushes back as hard.
Such entries were also amplified five times, and no longer are. The reference trainer's [weight decay](../weight-decay.md) opposes what is left. Loss of
AUPRC on `payments`, with whole banks as attackers, on two tuning seeds:

| Rare entries | Without weight decay | With a first form of it |
|---|---|---|
| Sum, amplified five times | 25.8, 51.3 | |
| Sum | 5.4, 45.0 | 0.3, 43.1 |
| Largest of each sign, amplified five times | 2.2, 39.6 | |
| **Largest of each sign** | About 1 on the second seed | 0, 0.5 |
| The same, 2.5 times as fast | | 6 to 19 on the second seed |
| Each sign's sum, up to one update's bound | | About 23 on the second seed |

Omitting the record weights from these entries helped against the largest trainers, but cost honest runs 1 to 1.5 points.
[Robustness](../../docs/robustness.md#results) has other seeds.

**Other matrices.** Once the decay [was weakened](weight-decay-erases-numeric-pattern.md), the largest trainers cost 29 points again on a tuning seed, through the dense layers.
With f > 1 the bound therefore covers every [densely updated](sparse-updates-slow-matrices.md) matrix, in groups of about 40 updates, and that run loses nothing. It lowers 100 trainers without attackers by another 1 to 4 points after 600 s.

**What remains.** The largest trainers still cost 28 points in one of four runs on other seeds. If the attackers are all trainers of the bank, nobody pushes back. Its scores then still rise slowly, which has cost up to 21 points of
balanced accuracy at the default threshold. The only trainer of the largest of eight banks cost [up to 34 points](sparse-updates-slow-embeddings.md) of AUPRC.

**Cost.** Rare categories are learned more slowly, so 100 honest trainers are 1 to 3 points lower after 600 s from this bound alone.
[Other models lose more](sparse-updates-slow-embeddings.md). The step [decodes every lookup table once more](rare-entry-bound-slows-the-step.md): 480 full updates at 50M parameters take 6.8 s instead of about 2, on a loaded machine. Four threads were slower than one. Trainers that [undo a trigger](trigger-defence-is-partial.md) also count as one, and needed a higher rate.

**Not tried.** Letting an admin name the columns that only identify a bank.

**Tests.** `tests/aggregation/test_rare_entries.py`, and `test_attack_on_the_records_of_few_banks_is_bounded` in `tests/testbed/test_open_attacks.py`.
The test of [the alarm](ruined-version-became-best.md) is expected to fail. So is `test_filter_does_not_slow_the_learning_of_100_trainers` in
`tests/testbed/test_honest_runs.py`: after 200 s, AUPRC is 34.3, and 41.0 under `unfiltered`.

**Rule version 8.** The bound was replaced by a [limit](../rare-entry-limit.md) that costs honest runs nothing. [Sharded attacks](sharded-attacks-pass.md) remain.
