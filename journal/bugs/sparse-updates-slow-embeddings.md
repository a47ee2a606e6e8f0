# Embeddings that all trainers read are bounded as rare (open)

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

**Why the bound stays for now.** Without it, `false_positives` costs 26 to 51 points. At 2.5 times the rate, it already cost 6 to 19.
With the dense matrices bounded too, five times the rate gained 1 to 4 points without attackers, but the largest trainers then cost 39 and 4 on two seeds.

**Test.** `test_entry_that_all_trainers_change_in_turn_keeps_its_rate` in `tests/aggregation/test_rare_entries.py` is expected to fail. The entries move 25% as far
as under `unfiltered`, and it requires 60%.
