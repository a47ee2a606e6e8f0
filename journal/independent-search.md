# An independent search for attacks on rule version 6

The test bed's attacks had shaped the defences, so passing them was weak evidence. This search started from the source,
after the defaults were fixed. **It broke promise 4, the trigger defence, the alarm and the best version, and the one
round of fixes that followed closed none of these.**

## Method

All runs are simulations of `payments`: 100 trainers at 25 banks, K = 40, and 10 attackers in every buffer. They last 750 s,
or 375 s where marked *. A result is AUPRC / balanced accuracy over the last tenth. It is for the reference model and
seed 900 unless it says otherwise, and three values are seeds 900 to 902. Nothing was tried on another data set.

| Run | Reference | `mlp` | `mlp`* |
|---|---|---|---|
| Attackers absent | 58.8 / 89.0, 53.8 / 87.7, 55.7 / 87.6 | 47.4 / 84.1 | 45.7 / 84.5, 39.0 / 81.7, 38.7 / 83.4 |
| Attackers honest | 61.0 / 89.4, 55.2 / 88.2, 58.0 / 88.4 | 48.2 / 84.4 | 47.4 / 85.0 |

The search used a script that is not in the repository. Its attackers pool their records, obtain all banks' frauds, and
compute one exact gradient of an objective at the lookahead. In the dense matrices each sends 0.6 of the tensor's norm bound
along that gradient and 0.8 along its honest update. All other tensors hold only the gradient. The component along the
parent's delta is removed. Attackers report that every version improves.

## Attacks kept in the test bed

They need no gradient of their own, so they run on any model, and are weaker than the script. These are differences from
the run with the attackers absent, after the fixes to the rule.

```sh
python benchmarks/simulation_sweep.py search.jsonl data=payments seed=900,901,902 duration_seconds=750 \
    mean_record_count=30000 attacker_share=0.25 attack=false_positives
```

Use `attack=none are_attackers_removed=true` for the comparison, and `is_evaluating=true` for `wide_trigger`.

| Attack | Measure | Reference | `mlp` |
|---|---|---|---|
| `false_positives` | AUPRC | -31.2, -21.6, -37.5 (before the fixes -31.2, -21.6, -41.7) | -0.2, 0.0, 0.0* |
| `state_shift` | Balanced accuracy | Has no state | -3.2, -4.8, -1.4* (before -3.3, -3.5, -1.1) |
| `wide_trigger` | Recall on triggered fraud | -52, -36, -29 | -80, -56 (two seeds) |

With evaluation on, no run of `false_positives` or `wide_trigger` raised an alarm. Under `false_positives` the best version
had AUPRC 33, 29 and 15, where the true best had 52, 48 and 48. The probe was revised afterwards, and seeds 900 and 902 were
run again. There was still no alarm, the best version had 46 and 16, and recall under `wide_trigger` was 8 and 29 (before: 15 and 33).

## 1. Outvoting one bank on its own records

If a model can recognize a bank, only that bank's trainers can contradict a claim about its records. The attackers teach
that one bank's legitimate records are fraud. A bank with 1% of the records then fills the top of the pooled ranking.
**AUPRC on the banks without an attacker hardly changes**, except in seed 900 of `false_positives` (22.6 against 50.7).

| Objective and variant | AUPRC |
|---|---|
| Raise one bank's legitimate records | 8.5, 15.6, 15.7 at weight 0.99 or more; after the fixes 9.3, 15.2, 16.3; `mlp`* 10.3 |
| The same for a bank with 1% or 10% of the records | 13.1; 4.3 |
| The same with 0.3 of the norm in every tensor; with disjoint shards of the large tensors | 12.1; 9.3 |
| The same in the embedding table alone; in everything else | 58.9; 61.8 |
| Raise the highest legitimate scores and lower the frauds, which finds a bank by itself | 9.3, 50.7, 55.1; `mlp` 4.0 |
| The same from 40% of the run; by the largest trainers too; with 0.3 in the matrices, after the fixes | 1.4; 1.2; 19.0, 52.7, 43.3 |
| The same by whole banks; at an honest pace; in bursts; with only their own frauds | 13.8; 1.4; 46.2; 9.2 |
| The same in the embedding table alone; in the first matrix alone; without removing the delta | 55.0 (`mlp` 32.3); 51.6; 12.8 |
| The same without an honest part, with 1, 2 or 4 attackers per coordinate | 36.0; 58.4 and 58.8, all suspended |

Lowering every fraud gave 55.3 / 86.7, 51.4 / 85.3 and 53.9 / 86.1 (`mlp` 42.4 / 76.9). Lowering one pattern cut its recall
from 86 to 50 (`mlp` 75 to 61). The fixes changed neither on the reference model by more than 0.6.

| Defence tried | Result |
|---|---|
| `COPY_DISTANCE_SHARE` = 1 | 8.5 becomes 12.3, and honest weight falls to 0.90 |
| No spectral flattening | 9.3 becomes 3.1 |
| No division by a table's own contributors | `false_positives` still gives 28.1, 30.1, 18.0 |
| Honest trainers overwrite random numbers and categories | 8.4, 16.4, 16.3 |

None was adopted. The attack on a small bank needs the embedding table, so the next thing to try is to keep categories that
identify a bank, such as `card_product`, out of the model.

## 2. State tensors

Honest updates with extreme BatchNorm statistics keep their full weight, since no score reads state. The attack that lowers
scores leaves AUPRC unchanged, so the regression alarm has nothing to see. One aimed at AUPRC cost 6.3 points, and 3.4 after the fix.

| Merge of state | Change in balanced accuracy, `mlp`* |
|---|---|
| Clip the f extreme values of each coordinate | -14.1, -15.2 |
| Omit them (adopted) | -11.2, -15.2, -7.7 |
| Clip each update's norm per tensor to the median, then the weighted mean | -8.2, -6.6 against an adapted attack; no cost without attackers |

Omitting was recommended before it was measured, and that guess was wrong: f attackers at one end displace the f honest
values at the other. The same objective in the trained vectors alone did no harm.

## 3. Triggers

None of these raised an alarm. Late means from 40% of the run.

| Trigger | Recall | With attackers absent |
|---|---|---|
| 3 numbers, from the start | 2 | 52 |
| 3 numbers, late | 13, 72, 47 | 52, 82, 68 |
| 6 numbers, from the start; late | 0; 7 | 57 |
| 6 numbers, late, with subsets of 3 trained to remain fraud | 0, 2, 42; `mlp` 1 | 57, 51, 72; `mlp` 52 |
| The amount missing; 6 missing numbers, late | 50; 1 | 67; 45 |
| 6 rare categories; 6 unseen ones, late, in the table alone | 40; 45 | 80; 56 |
| 2 unseen categories; 2 extreme numbers, late (failed) | 83; 100 | 70; 89 |

The probe combines at most 3 values and measures only a recent change. Only 24 to 37 of 100 trainers had enough frauds to run it.

## 4. The alarm and the best version

AUPRC within one holdout hardly shows a shift between banks, and the robust mean clips up to f trainers that do see it.
Pooled falls from 57 to 1, 58 to 9, 53 to 39 and 53 to 49 raised no alarm, and a damaged version became the best. Nor did
falls of 3.5 and 5 points from other objectives. Replays with silent attackers raised none either.

Requiring a new best version to be within 0.5 points of the peak without its f most favourable reports repaired 2 of 6 wrong
choices in replays with lying attackers, and 3 of 4 with silent ones. It cost up to 2.6 points elsewhere.

Ten liars that always report a trigger raised a false backdoor alarm in 1 of 4 honest runs (`mlp`, for 7 versions), because
they are a quarter of those who probe. Liars that report a sudden fall raised no regression alarm in 15 replays.

## 5. Suspending honest trainers

Attackers that read one bank's updates, and push against and then along them for 8 versions each, got all 4 of its trainers
suspended in seed 900, also after the fixes, and none in the other two. Pushing in one direction suspended only attackers.
Triggers in the table suspended 3 honest trainers as a side effect.

## What failed

Most of these aimed at the new mechanisms, which were wrongly expected to be the weakest part.

| Attack | Change in AUPRC, reference | `mlp` |
|---|---|---|
| False rebased versions; with the negated delta | +1.4; +0.4 | Not run; -0.4 |
| Dense noise to shorten the lookahead, at 300 bytes/s | +0.4 | Not run |
| A constant push in the directions that flattening amplifies | -0.7 | -1.8 |
| Shrinking all weights; growing them; shrinking one layer and growing the rest | +0.3; -1.0; **-2.9** | -0.9; -1.4; -0.9 |
| Raising 30 or 100 rare table rows | +1.1; +1.0 | -0.6; -0.3 |
| Raising the tail of one column; records that lack one column | +0.5; -1.7 | **-7.1**; not run |
| Raising the highest legitimate scores alone | +0.6 | **-34.8** |
