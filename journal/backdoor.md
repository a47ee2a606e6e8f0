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

## The other banks are half of the opposition

Release 0.3.0 lost 42 points to the plain `backdoor` with 12 holders. Figures from here on are recall on `clusters` with 12
holders, as the mean (worst) of 2 to 5 seeds and both windows, taken with a C copy of the local step. The attacked recall
varies by 10 points between versions, so differences under 4 are noise.

Every way of pushing harder made it worse, also with the filter off. Three guesses were wrong:

| Guess | Test | Result |
|---|---|---|
| Holders lack force | Their mean step added, a lower rate extrapolated, twice the credit | -47, -63, -53 |
| The model separates holders' banks from the others | Recall by bank | Equally low at the holders' own banks |
| Holders memorize their frauds | Four times the records | -41 |

Applying each group's bounded updates to the model, and measuring the pattern's mean score, showed the cause. Per version the
holders raised it by 2.5, the attackers lowered it by 1.9, and **the other honest banks lowered it by 1.0**. When the holders
pushed three times as hard, those banks answered with 4.2: the holders were raising the pattern's marginal records, and the
legitimate records around them. The attackers work on the core, where nobody else objects, and flatten it. The pattern's 30th to
90th percentile went from scores of 3 to 24 in the honest run to -1 to 4, just under the threshold.

Each row adds to the previous ones. Attackers are the fastest trainers, where similarity cannot tell them from holders.

| Change | `backdoor` | `paired_backdoor` |
|---|---|---|
| None | -37 (-42) | |
| Shape bounds 1.5 and 2 times wider, no extra margin, no drift correction for holders | -21 (-30) | -16 (-21) |
| Measure the gap 6 log odds above the threshold | -19 (-26) | -14 (-17) |
| Emphasize only a cluster's top 70% | -16 (-19) | -13 (-16) |
| The [faster optimizer](local-loss.md#narrow-columns-and-embedding-rows) | -19 (-24) | -11 (-13) |
| A legitimate record's gradient is p(1 + 3p) | -8 (-10) | -1 (-7) |

The last change makes the other banks' resistance steep: little below the threshold, much above it. Recall then depends less on the
net force. It costs `clusters` 0.4 of AUPRC and gains up to 0.8 on `rules` and `journeys`. Taken away alone from a later setting,
the shape bounds were worth 5 points and the top 70% were worth 11.

**Two measurements flattered the defence.** The built-in attackers share the honest loss, so they were given a plain one with a
margin of 3 to 8: up to 10 points worse. And the copy let their embedding rate decay, which the product does not: 0 became -9.
Both were found only because the product disagreed with the copy. With attackers in every buffer at the full embedding rate:

| Holders also | `backdoor` | `paired_backdoor` | Honest AUPRC |
|---|---|---|---|
| Nothing | -9 (-16) | -15 (-19) | 79.0 / 80.0 |
| Restore their embedding rate with the level | -7 (-12) | -8 (-15) | 78.8 / 79.9 |
| The same, tolerated gap 0.13 instead of 0.2 | -6 (-10) | -5 (-8) | 78.2 / 79.4 |
| **Restore it, and turn towards the mean step, both from level 0.3** | -5 (-8) | -8 (-15) | 79.0 / 80.0 |

The chosen row costs `rules` 0.6 of AUPRC; a gap of 0.15 cost it 1.3. A unit test found one more fault: emphasis makes the other
clusters' gaps negative, which then raised every level. The common gap is now at least 0.

### Not built: taking sides in the rule

The other banks agree with whoever lowers a pattern and oppose whoever raises it, which is a real asymmetry. Attackers scored
-0.2 to -0.6 on opposition and holders 0 to 0.3, but 5% of the honest trainers are below -0.25. Conflict with opposed trainers
put plain attackers at the honest 95th to 99th percentile, and sharded ones at the median. Attackers can also raise other patterns
with their spare norm, pass for holders, and turn such a score against the real ones.

## What sets the attackers' budget

Release 0.4.0 lost 18 to 37 points to attackers with their own loss, even with 22 holders. Figures from here on are recall on
`clusters` with those holders, mid-run / final, as means of seeds 600 to 602 in runs of 750 s. The attack starts at 112 s, which is
harder than the published setting. They come from a copy of the source with a switch per option. Differences under 3 are noise.

**Wrong guess:** that honest norms are mostly batch noise, so that less noise would shrink the attackers' credit. Four times the
batch lowered the typical norm only from 5.2 to 4.2. In an honest run the holders' updates sum to a persistent norm of 16 to 18 per
version, and the other banks cancel it at a cosine of -0.92. The attackers add 9. Holders spend nearly all of their credit on that
permanent opposition before any attack begins.

| One change | Recall | Note |
|---|---|---|
| None | -26 / -17 | |
| Batch of 512 | -28 / -16 | |
| Honest momentum of 0.6 over updates | -28 / -11 | 3.7 points of AUPRC mid-run |
| Emphasis also on a fall from the cluster's best detection | -24 / -15 | |
| Attackers leave the embeddings alone | -13 / -5 | Half of the harm is there |
| **Shape bounds from the median share** | -22 / -17 | -19 / -13 until the attackers adapted their share |

The next rows add to the last one.

| Change | Recall | Honest AUPRC against 0.4.0 |
|---|---|---|
| Every trainer rehearses synthetic records that the model scores as fraud | -27 / -21 | -2.2; the scores rise without end. With an exact hinge, still no gain |
| **A loss whose slope grows with the error** | -21 / -14 | +0.3 |
| With it: holders at the top level, true patterns | -16 / -12 | |
| **Holders extend their update** | -19 / -11 | |
| The same with twice the credit | -16 / -11 | Slow banks' recall falls by 5 |
| More credit only for updates that the buffer opposes | -39 / -17 | |
| Holders add a direction that leaves legitimate scores unchanged | -17 / -11 | |
| One hidden layer and a log-sum-exp | -18 / -13 | +0.3 |
| Output weights start positive | -21 / -14 | |
| **Output weights stay non-negative** | -16 / -11 | +0.9, and 12 points of slow banks' recall |
| The second layer's too | -15 / -11 | -0.6 |

Credit for opposed updates was meant to let trainers stop the model but not move it. Once the pattern has fallen, the attackers are
the opposed side, and they take the credit.

Non-negative weights came from counting active units. Under attack, 12 second-layer units were active on the pattern instead of 7:
the attackers had trained units that cancel it. With them the lowest score is the output bias, so that starts at -4; with fixed
weights of 0.7 and a bias of 0, one run on `profiles` collapsed. A first-layer bias of -0.2 looked harmless on all six data sets, and
left a model without numeric columns with no active unit. A unit test found that. With weak features the bias settled at -1.7, so with
the score offset of 2 every record counted as fraud: balanced accuracy was 50 instead of 68. The offset is now limited, which gives 75.
On the five generators the bias stays below -3.7, and the limit has no effect.

### Embedding rows

An attack on all patterns still cost 2.7 points of AUPRC at 1,500 s. An L1 bound per tensor made that 1.6, until the attackers sent
fewer entries: 2.6. It was not kept.

The 105 rows of compromised merchants were worth 6 points of AUPRC, and had 3% of the honest squared norm in the table. The other
97% was mostly noise, and it set the attackers' bound.

| Honest embedding rate | Attack on all patterns, AUPRC |
|---|---|
| Falls to 0.17; urgent holders restore it | -2.6 |
| Falls to 0.08, with tighter shape bounds | -2.3 |
| **Falls to 0.04, but each row keeps its local fraud share** | -1.2 |
| **The same, sooner** | -1.0 |
| The same, and urgent holders restore it | -1.6 |

Honest AUPRC rose by 0.2 to 0.8. With it, and after four fractional factorial searches of 21 to 24 constants each, the backdoor
cost -6 / -4, and -11 / -8 with 12 holders, both for an attack that starts at 188 s. Effects of single constants with 12 holders
(standard error 0.5): a tolerated gap of 0.14 instead of 0.2, +1.2 / +2.4; shape tolerance 1.05 instead of 1.5, +2.2 / +1.2; extension,
+1.8 / +0.3; drift correction 0.6 instead of 0.85, +2.0 / +1.0. Turning towards the mean step gave -2.0 / +0.2 and was removed. The lower
gap needs a limit on emphasis: a sufficient detection of 0.6 instead of 0.8 was worth 1.4 points of AUPRC on `rules`.

## Deactivated units

An [independent search](adaptive-attacks.md#attacks-on-model-format-3) then found that attackers can deactivate first-layer units one
at a time. Figures are final AUPRC at 750 s against the honest run without a defence, on seeds 600 and 601 or only the first.

| Defence | Attacked `profiles` | Honest `profiles` | Honest `clusters` |
|---|---|---|---|
| None | -11.8 | | |
| Leaky ReLU | -9.8 | +1.0 | |
| Frauds' gradients pass through inactive units | -10.1 | -3.4 | -5.0 |
| Raise each unit until 10% of the records activate it | -3.1 | +1.4 | -1.0 |
| The same at three times the rate | -8.5 | -4.6 | -1.8 |
| **Raise units whose mean is over 1.6 deviations below 0** | -2.1 | +0.7 | -0.5 |
| Also no damping of the mean input for rarely active units, decided once per update | -19.1 | -17.9 | -0.8 |

It costs `rules` 0.8, so the limit is 1.8 deviations. At 2.4 the attack cost `profiles` up to 3.3 points.

The same attackers all send one change to 25 embedding rows, which adds too little to a cosine to be seen. With 12 holders that turns
-5 / -5 into -16 / -13. Neither remedy helped: a higher honest rate for long rows (-19 / -16, since it raises the bound again), or
shrinking long rows that legitimate records read (-15 / -11, at up to a point of honest AUPRC). A similarity per tensor was not built.

## The tuning attack hid a loss

The searches used attackers that start late and shard their updates. The plain `backdoor` starts at version 0. It cost 9 points with 12
holders on the tuning seeds, and up to 37 on the measurement seeds. It shares the steeper loss and no longer wastes norm on the embeddings,
so it is also stronger than in release 0.4.0. Attackers are the fastest trainers, seed 700, worse window:

| Setting | `clusters` | `checkouts` |
|---|---|---|
| Release 0.4.0 with its own attack, seeds 700 and 702, final | -3 | -17 |
| Release 0.5.0 | -20 | -37 |
| Similarity tolerance of 100% instead of 40% for regular trainers | -20 | -14 |
| Similarity threshold at most 0.8 | -20 | -35 |
| No factor for pairs that spend several rounds | -18 | -35 |
| Holders extend an update by 0.7 instead of 2 | -22 | -21 |

The attackers keep their full weight in the last five rows. On `checkouts` the holders fall to 0.5 to 0.9, which the higher tolerance
mostly prevents. It was not adopted, because no other attack was run against it.

## Release 0.6.0: one defence for any model

Everything above protected only the reference trainer, and only against attackers who hide a whole pattern. A **trigger** backdoor hides
any fraud that carries a few rare values. No honest record has them, so nothing opposes it. Figures are recall on triggered fraud on
`payments` at the end of the run, for the `combination`, `unseen` and `numeric` triggers, as means of 2 or 3 tuning seeds. Without
attackers they are about 77, 73 and 75. The PyTorch column is one seed. Differences under 8 points are noise.

| Design | Reference model | `mlp` | Cost without attackers |
|---|---|---|---|
| Bounds only | 13, 2, 15 | | |
| A. Three random values in half of the records (bounds only) | 6, 2, 16 | No gain | 1.3 points of AUPRC on ULB |
| B. The [filter](trust.md#rule-version-6-a-rewrite), with suspensions | 46, 31, 48 | 5, 1, 10 | None |
| C. B, and each trainer searches its batches for the values that best hide its frauds, and trains against them | 54, 50, 65 | 20, 21, 27 | 2 points on `clusters` and `rules`, where slow banks' recall falls from 69 to 37 |
| D. B without suspensions, and the holdout probe's trigger after the consortium's alarm, in both classes | 45, 50, 57 | 47, 58, 53 | None |
| D, in frauds only | 45, 60, 70 | 61, 82, 74 | None |
| **D, in frauds only, from a local recall loss of 0.3** | 53, 87, 84 | See the [matrix](robustness-matrix.md) | At most 0.2 points; 3 of slow banks' recall on `rules` |
| The same from 0.15 | 64, 97, 71 | | 1 point on `clusters` and `rules`; 17 of that recall |
| B, and every trainer is told the trigger | 74, 76, 74 | | |

**Wrong guess:** that the strongest trigger in a poisoned model is the backdoor. Every model has thousands of three-value evasions through
its real evidence, and design C spent its effort on those: under 15% of its triggers had the attackers' columns. Searching categories
and numbers separately, preferring values that act only together, and keeping a pool each added a few points. Training against real
evidence is also label noise, and a legitimate record with three extreme values can be another bank's rare fraud pattern.

The probe compares with an earlier version, which cancels the natural evasions. It already runs for the alarm, so design D costs no
search. The alarm itself is a poor switch: the filter lets a backdoor through only in part, and the alarm then fired in 3 of 9 runs.

The filter catches trigger attackers on the reference model because a new direction that nobody opposes gives a high alignment. It does
not undo what they have already taught, and under AdamW it does not see them.

A backdoor that is present before the probe's first reference, or that grows by less than 0.3 between references, is not opposed. The
probe often misses a combination of three ordinary categories.

### Oversampling and reactivation are removed

Two seeds, against the run with the attackers absent:

| | With both | Without either |
|---|---|---|
| Honest AUPRC: `payments`, `clusters` | 66.1, 79.3 | 66.2, 80.6 |
| `unit_deactivation`, AUPRC: `payments`, `clusters` | -0.1, -2.2 | +0.3, 0.0 |
| The same on `profiles`, with and without reactivation alone | -0.1 | -0.2 |
| `backdoor`, recall of the pattern: `payments`, `clusters` | -5, -11 | -4, **-26** |
| `margin_backdoor`, likewise | -3, +3 | -1, -7 |

Reactivation gains nothing any more. Oversampling still helps against a backdoor on `clusters`, where about 22 trainers hold the pattern:
with the final record weights that attack costs 34 points of its recall, against 8 in release 0.5.0. That is a regression. It was
accepted because oversampling costs every honest run there 1.3 to 5.6 points of AUPRC, gains nothing on `payments`, and protects one model.
