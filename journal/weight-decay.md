# Weight decay in the reference trainer

**Problem.** Nothing undid a change that no honest trainer's records contradict. Memorized frauds therefore
[accumulated](bugs/small-consortia-decline.md), and so did whatever attackers [taught about their own banks](bugs/late-false-labels.md).

**Decision.** Each local step of an update shrinks the first layer's weights by 0.03% and the second's by 0.4%, times the gradient's
norm over its limit. Every honest update then pulls the same way, so a weight keeps only the size that some trainers keep asking for.
The step has no model, so it cannot do this itself. Other models get it from their own optimizer, if at all.

Final AUPRC of single simulations on the tuning seeds, all with the [bound on rare entries](bugs/attackers-outvote-one-bank.md). The
attackers are the ten largest of 100 trainers, and flip their labels after a tenth of 600 s. Without them, that run ends at about 55.

| Decay of the two layers | Attacked, `payments` seed 2 | 100 honest trainers, `issuers` seed 11, 1,500 s | 12 honest trainers, `issuers` seed 1, 2,500 s |
|---|---|---|---|
| None | 24.7 | 36.0 | 40.4 |
| 0.03%, 0.03% | 34.2 | 36.2 | 44.0 |
| 0.1%, 0.1% | 44.3 | 31.0 | |
| 0.1% of the weights that read embeddings | 25.4 | 31.8 | 42.9 |
| 0, 0.1% | 40.8 | 36.9 | 40.0 |
| 0.03%, 0.1% | 40.1 | 35.3 | 43.6 |
| 0.03%, 0.2% | 45.7 | 34.7 | 43.0 |
| **0.03%, 0.4%** | 51.7 | 33.4 | 43.1 |

The first layer's decay prevents memorization, and a larger one underfits. The second layer's resists attackers.

**Failed attempt.** A constant decay. Once most banks fit their records, their updates and thus the rule's bounds are tiny, and the decay
outweighed [the only bank with a pattern](bugs/bank-with-own-pattern.md) for ever: AUPRC 94.6 instead of 99.96.

**Other runs.** Six trainers were stable for 24,000 s (53.9, then 52.5 from the middle on). At 1M parameters they gained 0.8.

**Cost.** A [numeric pattern of one bank](bugs/weight-decay-erases-numeric-pattern.md) is not learned, which cost that bank 11 points. Up to 2.6 points with 100 honest trainers, as above. The defence against a trigger is slower on `clusters`: in the ten rounds
after the attack's start, recall on triggered fraud falls by 15 points instead of 3.
