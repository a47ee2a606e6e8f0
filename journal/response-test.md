# The response test, and bounded scores

**Problem.** The [filter of rule version 6](trust.md#rule-version-6-a-rewrite) suspended honest trainers, and let sign flippers
pass among 6 banks and under AdamW. Moving its constants only traded one fault for the other.

This page records the design as it was first measured. Rule version 7 differs from it in the
[votes and the opposition](bugs/honest-trainers-suspended.md), and in the [response's threshold](bugs/sign-flippers-keep-weight.md).

**Method.** About 100 simulations were recorded with the weights held at 1, or the attackers' at 0. Statistics were compared on those
buffers, and then in closed loop. Tuning used seeds 51 to 64 of `payments`, `clusters`, `checkouts` and ULB, with f/K = 25% and about 40
rounds. Figures are final AUPRC points from single runs. Equivalent runs differ by up to about 1 point.

## Why honest trainers were suspended

- A penalty rose without limit but fell by at most 0.25 per round. The model oscillates, so scores with a mean of 0 added up.
- One buffer could suspend a trainer. At convergence a buffer agrees by chance, and a small buffer has a small spread by chance.
  Opposition cost the lowest bank up to 61% of its weight, and alignment up to 14%.
- **Wrong guess:** that a trainer's own updates in the parent's delta raise its alignment. The largest trainers have the lowest one.

## Statistics against sign flipping

Means per trainer on `payments` with 6 banks, in standard deviations of one update. The flippers submit at an honest pace. u is the
update, x the iterate, d the parent's delta, and m the mean of the other updates. Signs are chosen so that positive is suspicious.

| Statistic | Median honest | Highest honest | Mean flipper | Verdict |
|---|---|---|---|---|
| cos(u, d) | -0.3 | 0.4 | 0.2 | Honest trainers reach 2.2 on ULB |
| The same in dense matrices only | -0.6 | 0.5 | 0.2 | No better |
| That plus the agreement | -1.0 | 0.2 | 0.0 | No better |
| That of the matrices, given the previous update | -1.7 | -0.7 | -0.6 | Needs a sketch per trainer |
| cos(change of u, change of x) | -1.3 | -0.5 | -0.9 | The previous update's noise is in both changes |
| **-cos(change of u, change of m)** | -1.3 | | 0.3 | Also works under AdamW, and at weight 0 |

Half of the last one, cos(previous u, previous m) - cos(u, previous m), separates almost as well. It needs only one number per trainer
and the direction of a few buffers. That is the **response**. m must exclude the trainer itself, so banks form groups.

| Reference | Honest response over its deviation: `payments`, 20 banks | `mlp` | `residual` |
|---|---|---|---|
| Per bank, 8,192 floats | 1.3 | 1.7 | 1.0 |
| **4 groups, 4,096 bits** | 1.1 | 1.2 | 0.5 |
| 4 groups, 2,048 bits | 1.0 | 0.9 | 0.3 |
| 2 groups, 4,096 bits | 0.9 | 0.9 | 0.4 |

A record grows by 8 KB plus 9 bytes per trainer, which raises the estimate for a year at full size from 260 GB to 310 GB.
The fastest of nine steps on 480 updates at 50M went from 1.03 s to 1.22 s.

| Trap | Cost to the lowest honest bank | Fix |
|---|---|---|
| With transfers of 12 s, an update predates the movement, and its response is negative | 33% | An allowance for stale updates: 0% |
| Attackers who read an update put its negation into the reference | 56% | The group rule below: 0%. An outlying cosine also counts as 0; a floor on it did nothing |

## Opposition and alignment

A label flipper descends a loss, so it responds like an honest trainer. Whole banks of them take AUPRC from 48 to 1, so both scores stay.

| Change | Gain by itself, on recorded buffers |
|---|---|
| Alignment falls as fast as it rises, and its spread is a moving average | Its cost to the lowest bank falls from 14% to 1% |
| Its spread is measured from 0, not from a negative typical value | With K = 8 of 60, from 16% to 1% |
| Opposition is bounded and relative to the typical agreement, with no least deviation | Catches 4 of 4 label flips among 6 banks, not 1 |
| The agreement must also hold in a moving average | Removes 4 false suspensions |
| The penalty may fall to -1 | Removes 4 more; late label flippers keep 15% to 37%, not 10% to 18% |
| An opposed update of the first two rounds is discounted at once | 1.3 points under `sign_flip` by the largest trainers. In later rounds it cost an honest `mlp` bank 20% |
| In those rounds scores are larger, and a buffer without agreement lowers no penalty | Catches 4 label flips that were just missed, one of which cost 12 points. Suspends one honest trainer in about a dozen ULB runs |

A tolerated alignment of 1.0 instead of 1.25 suspended honest trainers in 4 runs. So did every opposition score that rejects after two
updates: a trainer without frauds opposes the first two rounds as a label flipper does.

## Closed loop, 6 banks

Before and after, for seeds 61 and 62. These predate the last row above, and the weighting of frauds by their local rate.

| Attack | `payments`: absent | Before | After | `clusters`, periods of 8 to 40 s: before | After |
|---|---|---|---|---|---|
| `sign_flip` | 56.8, 61.1 | 54.4, 47.6 | 57.7, 59.6 | 75.4, 73.3 | 75.5, 76.4 |
| From 30% of the run | 56.8, 61.1 | 55.6, 56.8 | 57.3, 62.4 | 75.9, 75.7 | 78.0, 77.4 |
| At an honest pace | 57.8, 61.0 | 56.8, 51.2 | 56.9, 60.9 | 73.7, 74.8 | 76.4, 77.0 |
| At one bank | 57.7, 56.4 | 51.0, 24.3 | 57.4, 55.1 | 75.9, 65.1 | 76.8, 75.0 |
| `label_flip` at one bank | 57.7, 56.4 | 55.0, 45.8 | 56.8, 54.7 | 75.7, 69.1 | 76.7, 72.4 |
| Lowest honest bank in any run | | 100% | 99% | 49% | 98% |

## Groups that share a component

Ten `framing` attackers have cosines of 0.55, just below the copy rule's limit. A second count now starts at the median distance to the
nearest update, and tolerates two partial copies. With attackers that read updates, AUPRC went from 40.9 to 53.9 (absent: 53.5).
That allowed a narrower limit for single copies. At 0.2 instead of 0.5, the lowest bank on ULB seed 54 keeps over 94%, not 88%, and ten
runs of grouped attacks change by at most 0.5 points.

## Not solved

- `backdoor` on `clusters` costs 14 and 25 points of recall. Its attackers' nearest cosines are 0.31 to 0.44, and honest ones reach 0.46.
  Removing the buffer's first principal components does not separate them either.
- Label flippers pass if the initial descent ends before their third update: in 2 of 6 recordings on `clusters` with 6 banks, at a cost of
  3 to 5 points, and often at an honest pace. They also return after a suspension.
- Late sign flippers at an honest pace take 10 rounds or more to reject, and on one `clusters` seed kept a third of their weight. A final
  server learning rate of 0.12 x sqrt(round length) slowed that further, and changed two honest runs by +0.7 and -0.4. It was not adopted.
- On `residual` the response is near the sketch's noise, so late flippers kept 60% of their weight and cost 2.4 points (seed 71).
- The response's hash is public, and an attacker can add a false response or submit too rarely to be measured.
- `constant_push`, `hidden_push` and `broad_backdoor` cost 2.3 to 2.7 points with 20 banks (before: 1.8 to 3.4). `impersonation` leaves
  its victims' bank 70%.
- One honest bank kept 84% on `payments` seed 63 with a new pattern. It had no penalty, so the copy rule or the first rounds' discount caused it.
