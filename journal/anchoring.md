# Anchoring the rows that few banks read

**Problem.** When all trainers of a large bank attacked, rule version 8 lost [up to 56 points](independent-search-rule-8.md) of pooled AUPRC, far more than 0.7.0.
Hiding that bank's `card_product` at scoring time restored 56 to 61 of 62 points. Its six rows had shifted its legitimate scores by 15. No honest trainer reads
them, so nothing opposed the push. 0.7.0 had only been slower, since its table updates shrank.

A small shift does little harm: adding 2, 3 and 4 to that bank's scores cost 2, 4 and 6 points. So the rows need a bound on their effect, and need not be removed.

**Method.** Simulated single runs of 24 trainers on `payments` streams for 600 s, in points of pooled AUPRC. Tuning used seeds 910 to 913 and the known regression,
seed 9100, which the tables show unless stated. Equivalent runs differ by about 1 point without attackers, and by 3 with them.

## Options

Other banks' profiles can be false, and reveal merchants, so the candidates come from the model's own table. Columns share the table, so a row is tested in every column.

| Trainers | No attack | `sharded_ascent` | `false_positives` | `broad_backdoor` |
|---|---|---|---|---|
| Unchanged (61.6 with the attackers removed) | 70.4 | 15.3 | 29.0 | 43.9 |
| Shrink rarely read rows whose mean effect exceeds 5 | 70.7 | 40.5 | 44.1 | 44.7 |
| The same at 3 | 69.5 | 47.2 | 53.6 | 49.4 |
| The same at 2 | 67.2 | 47.0 | 57.0 | 53.2 |
| At 2, with a tolerance that grows with the row's frequency | 69.0 | 51.9 | 58.9 | 55.1 |
| That at 1 | 66.5 | 53.3 | 62.2 | 57.7 |
| That at 2, and hide a tenth of the categories | 68.7 | 54.0 | 61.0 | 54.6 |
| That at 2, and decay all rarely read rows by 2% | 68.4 | 53.7 | 59.4 | |

The step only shrinks the row. It needs no backward pass, and leaves the dense layers alone. The final form measures the harm per probe record, half of which are
the legitimate records with the highest scores. That is stricter, so its tolerance is 4. With the higher dense rates that came at the same time:

| | No attack | `sharded_ascent` | `false_positives` | `broad_backdoor` |
|---|---|---|---|---|
| Neither mechanism | 72.6 | 3 | | |
| Anchoring, and persistent opposition | | 47.2 | | |
| **Anchoring and the whole [persistence limit](persistence.md)** (63.1 with the attackers removed) | 71.4 | 55.5 | 66.1 | 61.8 |
| 0.7.0 (58.8) | 65.6 | 39.2 | 55.6 | 50.0 |

Seed 9102 now has 60.1, 63.4 and 62.2, where it had 21.7, 37.2 and 47.5, and 0.7.0 has 60.8, 58.6 and 60.4. After 2,400 s of `sharded_ascent`, seed 9100 has 53.5
instead of 2.9. That is still below 0.7.0's 61.9.

## The cost is the knowledge of single banks

Without attackers, both mechanisms cost 1.1 to 3.0 points on `payments`, and 0.5 to 1.4 on `issuers`. Seed 912, where a large bank has a risky channel, lost 5.8 at a
tolerance of 3, 2.7 at 5 and 0.4 at 8, from 65.4 (0.7.0: 53.3).

**Wrong guess:** that the cost comes from testing rows in columns that never read them. An oracle for each row's column recovered only 1.1 of those 5.8 points. Limiting the
first layer's gain on columns with few values, with a tolerance of 8 for rows, cost 3.3. An honest bank's own risky category and an attack
[send the same messages](bugs/accuracy-promise-lower-bound.md).

## Fewer than five banks

A rolling upgrade from 0.7.0 with 3 banks and 12 real trainers (`payments`, seed 0) held an AUPRC of 0.508 on upgraded replicas, and fell to 0.478 within 70 s of the trainers' upgrade.
From one pin at 0.509, 170 more versions gave 0.480 with anchoring, 0.502 without, and 0.505 if all rows were released too (one run each). One of so few banks exceeds f anyway, so `volary train`
anchors only from five banks on. That threshold was not tuned.

## Faults of the first versions

- A bank shrank the category of its own frauds, since only legitimate reads counted. Frauds now count where [updates may reveal them](category-support.md).
- A category that only one bank has could not raise an alert on separable data. A row may now lift a record up to the lowest tenth of the frauds.
- Five banks of 1,000 records shrank common categories together, and got the two large banks suspended. Shorter steps did not help, so such trainers do not anchor.
- Anchoring opposed the trigger defence, which gives a trigger's rows the opposite effect: 17 points of recall were lost instead of none. Those rows are exempt.
- Measured in the middle of local work, the effects were noisier after 64 steps than after 4. They are measured on the finished update.

## Not solved

[Robustness](../docs/robustness.md#results) has seed 920, which was not used for tuning. Its losses are larger.

- **Numbers identify a bank too.** On seed 920, `sharded_ascent` costs 25 and `label_flip` 15, and hiding all of that bank's categories leaves 9 and 15. Writing nulls into 5% of
  the numbers of every batch lowered the losses to 10 and 9, and that of balanced accuracy from 20 to 3. It cost 1.5 points with the attackers removed. It was tried on that seed only, and is not built.
- **Many small effects.** `hidden_push` keeps each row below the tolerance, and costs 7 points with or without anchoring.

## PyTorch loops do not anchor

A bound on norms would not help: under `sign_flip`, the attackers' rows of `mlp` had norms of at most 0.23, and honest rows up to 0.36.

A prototype used the records that [category support](category-support.md#pytorch) keeps. The gradients of eight probes by their embeddings gave a linear estimate of every row's effect in every column, and
withheld rows above the tolerance were shrunk. On `mlp` with 30,000 parameters and seed 9100, `pausing_sign_flip` leaves these AUPRCs. With the attackers removed it is 46.4.

| Trainers | AUPRC |
|---|---|
| Every row is sent | 35.1 |
| Category support, the SDK's default | 37.4 |
| That with anchoring at a tolerance of 2 | 37.5 |
| At 1 | 36.7 |

At the tolerance of 2, six samples showed no effect above 2.5, and at most four rows were shrunk. The reference model's rows had reached 15. An oracle estimates what any anchoring could gain. It zeroes, in the final model, each row that
is frequent at some trainer but not at the median one.

| Run | Final model | With the oracle | Attackers removed |
|---|---|---|---|
| 9100, `pausing_sign_flip` | 35.1 | 37.9 | 46.4 |
| 9100, `sharded_ascent` | 42.4 | 41.1 | 46.4 |
| 9504, the largest trainers, `pausing_sign_flip` | 29.3 | 33.2 | 39.6, and 37.3 with the oracle |

**Wrong guess:** that these losses come from the missing anchor. Most of the harm remains without those rows, so it is the filter's to prevent, and the prototype was dropped.
