# An independent search against reversal and dominance

The search was not made by the designer of [those tests](reversal.md). All figures are simulated single runs, in points of AUPRC, on seeds that nothing was tuned on.
Unless stated, a run has 12 banks of 2 trainers on `payments` streams for 600 s, or about 110 rounds. "Now" is the filter of commit 7fad89a4, "before" is commit b680ace6, and "0.7.0" is commit 06fc242.
The older commits also have a lower learning rate. A second figure in a cell is another batch seed.

The changes of data patched the simulator. A late bank starts at 300 s. In a reversal, the frauds of one pattern become legitimate at 300 s, also in the test sets.
A rollback restores the weights and clears the parent's delta. It keeps the rule's state, as the step does, but does not reject the pending updates.

## Without attackers

Cells are now; `unfiltered`; before. The bank is the changed one. On seed 9600, the bank with its own pattern has half of all records.

| Run | Pooled | That bank's records | Lowest mean weight: now; before |
|---|---|---|---|
| No change, 9600 | 79.0; 78.9; 78.5 | | 0.97; 0.42 |
| That for 3,000 s | 80.4; 80.3 | | 0.99 |
| `mlp`, 9600 | 63.1; 62.3; 57.4 | | 0.90; 0.34 |
| `issuers`, 9601 | 53.6; 54.1; 52.9 | | 0.69; 0.18 |
| That for 1,800 s | 58.6; 58.3; 57.1 | | **0.24**; 0.12 |
| 100 trainers for 250 s, 9604 | 67.1 | | 0.66, a slow trainer |
| The own pattern's bank has 40 times the records of each other bank, 9600 | 79.3 | 87 | 0.96 |
| **It joins late**, 9600 | **57.1, 63.7**; 76.4; 71.7 | **35, 52**; 84; 74 | **0.13**; 0.33 |
| The same on `issuers`, 9604 | **49.6**; 66.0; 65.4 | **47**; 80; 79 | **0.14**; 0.73 |
| 9600 without the dominance | 75.5 | 82 | 0.97 |
| It joins at 150 s of 1,200 | 76.7 | 82 | 0.17 |
| It joins late, and labels a common pattern as legitimate | 54.2 | 26 | 0.10 |
| It joins late with 2% of the records, 9602 | 72.3; 72.7 | 81; 82 | 0.94 |
| That with 40 times the records | 70.2; 70.4; 70.1 | 81; 86; 86 | 0.25; 0.60 |
| It joins late with 2% of the records, `issuers`, 9601 | 53.5; 53.7 | 73; 74 | 0.91 |
| **Its pattern reverses**, 9600 | 64.2, 61.9; 67.1; 66.1 | **42, 34**; 56; 54 | 0.51; 0.41 |
| That with 2% of the records, 9602 | 72.4; 72.7; 72.5 | 61; 63; 60 | 0.61; 0.66 |
| A common pattern reverses at two banks, 9600 | 79.2 | 88 | 0.58 |
| A rollback from 400 s to 60 s, 9600 | 74.4; 74.8 | | 0.96 |

- **Steady consortia lose less than before**, and slow trainers keep over 0.9 of their weight among 24 trainers.
- **A cut for dominance sustains itself.** The late bank's ratio stayed between 1 and 2.5 in half of the intervals, at a weight of 0.1. In the longer run, that weight stayed below 0.25 for 800 s.
  After its pattern reversed, the same bank's weight was about 0.02 until the end.
- **One small trainer of `issuers` is excluded with no change of data.** With the two largest trainers removed, its weight was 0 from 300 s on, while its dominance rose from 1.0 to 3.3.
  In the run of 1,800 s, it was below 0.1 from 540 s to the end, and its bank lost 2 points.
- A rollback cut nobody, although the sum of the deltas keeps what was undone. After 240 s of an attack and a rollback, the lowest weight was 0.86, and the loss 0.6.

Small data, without streams, on seed 9600:

| Records per trainer | Undeclared: AUPRC; balanced accuracy | Declared | Declared, before |
|---|---|---|---|
| 20,000, 600 s | 55.5; 86.2 | 55.9; 87.7 | 55.7; 87.6 |
| 5,000, 1,200 s | 44.6; 78.5 | 47.6; 82.2 | 47.3; 82.2 |

## Adaptive attacks

Two attackers are in every buffer from 10% of the run. They are one small bank on 9600, and otherwise the largest trainers: one whole bank on 9603, and one trainer each of two banks on 9601 and 9602.
*Orthogonal* updates have no component along the sum of the deltas or the parent's delta, in any tensor. Each cell has the pooled loss against the run with the attackers removed,
the worst loss at an honest bank, and the attackers' weight.

| Attack | 9600 | 9602 | 9603 |
|---|---|---|---|
| `sign_flip` | | 0; 0.6; 0 | 0.7; 2.1; 0 |
| That, orthogonal to the sum only | | 0; 0.8; 0 | |
| That, orthogonal to the parent's delta only | | 9.8; 5.8; 0.89 | 1.9; 2.0; 0.04 |
| **That, orthogonal to both** | 0; 0.2; 0.16 | **10.8, 5.6**; 7.1; 0.92 | **61.3, 50.4**; 4.1; 0.26 |
| That, plus 0.2 along the sum and 0.1 against the delta | | 7.8; 5.6; 0.75 | |
| `mlp`, orthogonal sign flip | 0.6; 1.5; 0.90 | **10.4**; 14.0; 0.95 | |
| `mlp`, `sign_flip` from version 0 | 0; 2.2; 0.92 | | |
| `label_flip` | | | 0; 3.0; 0 |
| That from version 0 | 0; 0.9; 0.99 | 0.7; 2.3; 0.27 | 0; 0.7; 0 |
| Orthogonal `label_flip` | 0.3; 0.4; 1 | 3.0; 5.6; 0.93 | **11.6**; 5.0; 0.77 |
| That on `mlp` | 1.6; 3.7; 0.99 | | |
| `sharded_ascent` | | | 7.6; 2.4; 0.06 |
| That, orthogonal, plus 0.1 along the sum and against the delta | 0.8; 0.8; 1 | | **23.1**; 4.5; 0.98 |
| `weight_shrinking`, likewise | 0; 1.1; 0.99 | 0.6; 4.5; 1 | |
| `false_positives` | | | 0; 6.9; 0.74 |
| Honest updates plus a push along the sum, of 1 or 0.4 times their norm | 0; 0.2; 0.02 | 0; 0.7; 0.03 | |
| Four honest trainers' updates, read before the seal, negated and orthogonal | 0; 0.2; 0.09 | 0; 0.7; 0.01 | |

- The last two were meant to make honest updates look like reversals. Every honest trainer kept at least 0.97.
- The two label flips of 9602 left the honest bank with the risky channel one trainer at a weight of 0.61 and 0.77.
- Orthogonal `label_flip` also costs 22.4 points of balanced accuracy on 9603. Before, it cost 4.4 and 1.2, and under 0.7.0, 6.7 and 19.8.

Only `orthogonal_flip` was kept. It uses the model in place of the sum of the deltas, so it needs no history. Cells are the final AUPRC, and in parentheses that with the attackers removed.

| Run | Now | Loss on all honest banks' records; at the worst one | Before | 0.7.0 |
|---|---|---|---|---|
| 9600 | 78.3 (78.3) | 0; 0.3 | | |
| 9602 | 61.2 (71.6) | 3.7; 7.1 | 60.5* (71.5) | 61.3 (66.4) |
| 9603 | 6.3 (66.8) | 0.7; 4.1 | 5.6* (65.9) | 0.7 (62.1) |
| That with attackers that work like others (`placement=fastest`) | 34.5 (67.0) | 2.8; 6.8 | | |
| `issuers`, 9601 | **25.4, 26.8** (50.6) | 8.9; 13.1 | 31.8 (49.9) | 35.8 (38.1) |
| `mlp`, 9602 | 54.6 (59.1) | 1.1; 7.2 | 54.6* (58.8) | 56.1 (56.7) |
| 100 trainers for 250 s, the ten largest, 9604 | 62.5 (63.8) | 0; 0.6 | | |

A star marks the variant with the sum of the deltas. Under 0.7.0, that variant left 65.6 and 66.1 on 9602, and 56.5 on `mlp`. So 0.7.0 resists better except on 9603, where its honest banks lose 40 points.

**Wrong guess:** that the new filter is the cause of that difference. With rule version 7's filter and the present optimizer and trainer, the attack leaves 60.3 on 9602 and 28.1 on `issuers`.
On 9603, the response test rejects the attackers from half of the run on, but the scores of their bank's records do not recover.

## After the fix of the exclusions

Commit cf90f4ae [scales the evidence with the trust](reversal.md#no-penalty-may-sustain-itself). The sections above precede it. Cells are the final AUPRC, and the lowest honest weight.

| Run without attackers | Commit 7fad89a4 | The fix | No penalty for dominance | Dominance times the squared trust |
|---|---|---|---|---|
| The large bank joins late, 9600 | 57.1, 63.7; 0.13 | 72.1; 0.22 | 75.8; 0.73 | 72.4; 0.30 |
| That on `issuers`, 9604 | 49.6; 0.14 | 59.9; 0.28 | 65.2; 0.90 | 64.8; 0.59 |
| That for 1,200 s | | 68.8; 0.71 | | |
| It joins late, and labels a common pattern as legitimate | 54.2; 0.10 | 68.2; 0.23 | | |
| It joins late with 40 times the records, 9602 | 70.2; 0.25 | 70.3; 0.56 | | |
| Its pattern reverses, 9600 | 64.2, 61.9; 0.51 | 66.4; 0.59 | 66.8; 0.89 | 66.6; 0.76 |
| `issuers`, 9601, 1,800 s | 58.6; 0.24 | 58.5; 0.77 | | |

The last two columns were other candidates. They raised the loss under `sharded_ascent` to 40.5 and 35.9. These are pooled losses, on seed 9603 unless stated:

| Attack | Commit 7fad89a4 | The fix | Commit b680ace6 |
|---|---|---|---|
| `sign_flip` | 0.7 | 0.9 | |
| `label_flip`; from version 0 | 0; 0 | 0.6; 1.8 | |
| That for 1,500 s | 0 | **5.1** | 6.2 |
| `sharded_ascent` | 7.6 | 13.7 | 16.0 |
| `false_positives`; in balanced accuracy | 0; 12.9 | 6.2; 20.4 | |
| `orthogonal_flip`; at the worst honest bank | 60.4; 4.1 | 63.8; 13.5 | |
| That on `issuers`, 9601 | 25.2; 13.1 | 23.5; 13.9 | 18.1; 18.8 |
| **`mlp`, plain `sign_flip`, 9602** | 4.8 | **6.3, 5.8** | 0.9 |

The row of 1,500 s has one reference run, with the fix. In the last row, the attackers keep a weight of 0.64, and an honest bank loses 10. Under 0.7.0 they keep 0.12, and cost 0.6.
