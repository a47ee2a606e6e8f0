# Defending a pattern against a backdoor

## Problem

Attackers teach that one fraud pattern is legitimate. The goal is a recall within 10 points of the honest run whenever the
pattern's honest holders outnumber them. The first rule needed 2 to 4 times as many, and even that was flattered: it caught
`backdoor` only because those attackers had memorized their own frauds, so their updates held nothing else. Once the
[local loss](local-loss.md) gave them an honest component, about 22 holders lost 20 points to 10 attackers.

Figures are the change in recall, mid-run / final, on `clusters` with 10 attackers in every buffer, as means of seeds 0 to 2.

## The rule cannot tell the sides apart

Mean cosines late in a run with 12 holders:

| Pair | Honest run | `backdoor` | `sharded_backdoor` |
|---|---|---|---|
| Two holders | 0.06 | 0.10 | 0.09 |
| Two attackers | -0.01 | 0.07 | 0.00 |
| Holder and attacker | 0.00 | -0.09 | -0.05 |
| Two other trainers | 0.00 ± 0.05 | -0.01 ± 0.05 | -0.01 ± 0.05 |

The attackers are a mirror image of the holders. To find the best case for a filter, updates were averaged over 30 versions
and compared with the true holders. Sharded attackers then scored -0.08 to -0.12, and the most opposed honest trainers -0.13:
they cost 20 points from inside the honest range. On `rules`, honest banks oppose each other more than the attackers oppose
anyone. That ruled out spectral filters, pairwise histories and a veto sent by the holders, none of which was built.

What is left is a contest of norm. A holder spends a tenth of its squared norm on each pattern, and its push rose only from
0.28 to 0.33 while recall fell by 45 points. It has to spend more.

## What a holder can change

12 holders, with the true pattern labels as clusters. A level per pattern integrates the recall that local work gains over
the version.

| At the top level | `backdoor` | `sharded_backdoor` | Cost |
|---|---|---|---|
| Nothing | -40 / -45 | -20 / -21 | |
| Margin and weight per record, no clusters | -33 / -40 | -18 / -19 | 1 to 4 points of AUPRC |
| Draw the pattern 7 times as often | -35 / -43 | -16 / -17 | |
| Also double the dense part of the update, and add 6 to the margin | -24 / -25 | -12 / -12 | |
| The same at 55 times, only above a gap of 0.22 | -13 / -17 | -6 / -12 | Lowers the gain by a quarter |
| Add the pattern's raw gradient, as long as the dense part | -31 / 0 | -5 / -7 | 2 to 3 points of AUPRC |
| 55 times, margin 10, twice the local rate | -17 / -34 | -6 / -10 | |
| 55 times, margin 25, dense part times 4, no shape bounds | -17 / -24 | -9 / -13 | The gain falls to its minimum |

Nothing reached 10 points at 12 against 10. Extrapolating the update makes the model oscillate, and the step-size control
answers. The chosen set needs no extrapolation: 55 times the weight, 5 more margin and twice the gradient clip. With 16
holders the weight and a clip of four times gave -10 / -9 against `backdoor`, and the margin added -3 / -8.

A second effect matters as much. Holders that push harder force attackers to spend more on the pattern, until they resemble
each other enough for the collusion filter. Once rejected they stay so, because all of their update is then the backdoor.
A similarity threshold of 0.9 instead of 1.15 turned -3 / -8 into +1 / 0. It also took 3% of the honest weight on ULB, so
the threshold follows the buffer's spread. Attackers that watch their weight avoid this, so `feedback_backdoor` sets the limit.

**Wrong measurement:** the first results with a larger clip looked better than they were, because the attackers' optimizer
had the larger clip too and so exposed them. Attackers now keep the plain optimizer.

## Without pattern labels

18 holders:

| Clusters | `backdoor` | `sharded_backdoor` |
|---|---|---|
| True patterns | -8 / -5 | -7 / -7 |
| k-means on the numeric inputs | -7 / -5 | -8 / -8 |
| **k-means on the first hidden layer, k = 4** | -6 / -10 | -5 / -6 |
| The same, k = 6 | -8 / -11 | -5 / -4 |
| The second hidden layer | -8 / -9 | -4 / -4 |

These are within noise. The first hidden layer also sees patterns that are purely categorical.

## Not harming honest runs

| Symptom | Fix |
|---|---|
| Early on every gap is large, every trainer emphasizes, and the larger steps cost `rules` 3 points mid-run | Subtract the trainer's smallest gap, and scale by the square of its best recall |
| Four times the clip still cost 1 point there | Twice |
| On ULB, with 4 frauds a trainer, a gap is noise | Off below 40 frauds |

With these, emphasis by itself changes AUPRC by 0.0 to +0.3, and raises slow banks' final recall from 53 to 59 on `clusters`
and from 65 to 69 on `rules`. Tolerated gaps of 0.10 and 0.05 defended no better: with 8 holders against 4 attackers all
three lost 12 to 14 points. The limit is the holders' norm, not their reaction.

## Pushing harder, again

With 16 holders under `feedback_backdoor`, a holder's level settled at 0.3: its gap was 0.18 to 0.22, against 0.08 to 0.10 in the
honest run. True labels at level 1 regained only 6 points. Both the set point and the strength limit the defence.

| Change | Recall on `clusters`, mean (worst) | Cost |
|---|---|---|
| None | -10 (-13) | |
| Tolerated gap 0.10 | -11 (-14) | `profiles` collapses on one seed (-37) |
| Also add the holder's mean update, times its level | -7 (-14) | Honest runs dip by up to 29 points |
| Also three times the level rate | -2 (-3) | The same; with small updates scaled up to their credit, a similar setting gave -13 |
| A drift correction of 0.97 for holders (12 holders, true labels) | -44 (-51) | Their weight falls to 0.55 |
| Holders back off when their published weight falls | Unchanged | Turns the -37 into -14 |

Extrapolation wins only by making attackers that have credit to spare spend it visibly. The backoff was built, then removed when
the rule's [tolerance](trust.md#copies-and-holders-taken-for-colluders) made it useless.

Ten attackers with orthogonal shards move the model by sqrt(10) norms per round and have no similarity at all; spread over several
buffers, they reach 4.5. Holders at slow banks count as holders but add little. No option here gets near a bare majority.
