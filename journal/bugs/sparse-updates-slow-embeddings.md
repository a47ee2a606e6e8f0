# Embeddings that all trainers read are bounded as rare

**Found by** an independent tester of the fixes (a model), on real processes. Release 0.6.0 does not have this bug.

**Symptom.** Eight honest SDK trainers train a network with a table of 9,000 by 8, in which 3% of the merchants are risky. It learns up to 4 or 5 times more
slowly than before the [bound on rare entries](attackers-outvote-one-bank.md), although every update has weight 1. Pooled AUPRC of single runs:

| Run | Version | Before the bound | With it |
|---|---|---|---|
| Adam | 48, 97, 194 | 18.4, 23.0, 25.9 | 6.9, 15.7, 19.8 |
| Adam, another seed | 65, 130, 260 | 18.4, 21.5, 26.1 | 16.6, 19.8, 21.5 |
| SGD | 500 | 20.8 | 11.2 |
| Adam, 12 banks | 550, 750, 1,000 | 25.7, 26.2, 27.4 | 23.4, 25.5, 26.7 |

Without risky merchants there is no loss.

**Cause.** The rule counts an entry's contributors in one buffer. An update carries about 1.5% of the entries, so nearly every entry of a table is rare, even if all
trainers read its row. It is then divided by the buffer size K, up to 40, instead of by its contributors or K/5.

**Fix for f = 1,** the default below 20 trainers. The bound is off, since one attacker cannot outvote a trainer. AUPRC in simulations of eight trainers, with such a table:

| Run | With the bound | Without it | Release 0.6.0 |
|---|---|---|---|
| AdamW, rounds 12, 25 and 50 | 6.6, 12.3, 14.5 | 8.8, 13.7, 14.2 | 8.8, 13.8, 14.2 |
| SGD, rounds 100 and 200 | 9.3, 15.9 | 16.0, 15.0 | 15.9, 15.0 |

The bound gave no protection there. Under `false_positives` by the largest of eight trainers, four runs of the reference model lost 16 to 36 points with it,
13 to 34 without it, and 6 to 42 under release 0.6.0.

**Its cost.** The bound also limited memorization. Without it, ten honest runs of the reference model with 7 to 12 trainers changed by -2.8 to +2.9 points, and by -0.35 on average.
The eight that were compared with release 0.6.0 ended 1.1 below to 4.7 above it.

**Why the bound stays with f > 1.** With 30 trainers and AdamW it costs 3 points after 60 rounds, and up to 7 earlier. Without it, `false_positives` costs 26 to 51 points. At 2.5 times the rate, it already cost 6 to 19.
With the dense matrices bounded too, five times the rate gained 1 to 4 points without attackers, but the largest trainers then cost 39 and 4 on two seeds.

**Test.** `test_entry_that_all_trainers_change_in_turn_keeps_its_rate` in `tests/aggregation/test_rare_entries.py` is expected to fail with f = 2. The entries move 20% as far
as under `unfiltered`, and it requires 60%.

**Rule version 8.** Fixed: the [limit on rare entries](../rare-entry-limit.md) keeps small sums exact. The test is in `tests/aggregation/test_rare_entry_limit.py`.
