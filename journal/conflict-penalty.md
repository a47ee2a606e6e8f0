# The conflict penalty

[Reversal and dominance](reversal.md) replaced this penalty and the alignment limit.

**Problem.** Under rule version 7, false labels that began after the first rounds kept their weight, and cost up to 39 points. Its opposition score was switched off after two
rounds, because honest banks oppose each other at convergence. Its bound on rare entries hid a part of the harm, and slowed honest learning.

**Method.** All figures here are simulated, in final AUPRC points from single runs, with 100 trainers and ten attackers in every buffer of 40 unless stated. Equivalent runs differ by about 1
point, and by 3 at a single bank. The optimizer changed at the same time, so there are three settings:

| Name | Training | Tuning data |
|---|---|---|
| Small data | Rule version 7's optimizer and trainers, 20,000 records each, 600 s | `payments` seeds 302 and 303, ULB, `clusters` |
| Prototype | Gradient updates every 5 s on [streams](stream-benchmark.md), with and without a preconditioner | `payments` seed 1 |
| Final | Rule version 8, 150 to 400 s | `payments` seeds 1 to 4, 201 and 301, and the existing tests, one of which uses `issuers` seed 1 |

The source of `issuers` was read. [Robustness](../docs/robustness.md#results) has seeds that were not used for tuning.

## Updates as validation reports

A prototype had each update carry a gradient that scores the others. The updates are such gradients already: at an equilibrium the attackers' sum is the negative of the honest sum. That needs no
attachment and no hook, works for any loop and for trainers of 0.7.0, and leaks nothing new.

Means per trainer on recorded buffers, small data, under late `label_flip` by the largest trainers:

| Statistic | `mlp`: worst honest; attackers | Reference model: worst honest; attackers | The same, whole banks |
|---|---|---|---|
| Opposition, in standard deviations of a cosine | 0.2; 1.1 | 0.7; 0.9 | 0.4 |
| The same with record weights as votes | 0.2; 0.9 | 0.7; 0.6 | 0.4 |
| Mean of the nearest cosines minus the typical one, relative to the median | 1.7; 5.1 | 2.6; 4.5 | 3.1 |
| The same with every large tensor scaled to one norm | 1.7; 5.4 | 2.1; 5.1 | 3.9 |
| The same with each coordinate scaled by its root mean square | 1.6; 5.0 | 2.4; 3.5 | 2.8 |

Signs of the entries, and flattened spectra, separated worse. Measuring the nearest cosines against the next after the f nearest, instead of against the typical one, doubled the ratio when
all updates share an oscillation, and exempts any majority. That is the **cohesion**.

## Either statistic alone harms honest banks

| Penalty rises with | Attacks | Honest runs |
|---|---|---|
| The larger of the two | Small data: `label_flip` from 21 points to 0, `false_positives` from 36 to 0, `mlp` from 15 to 0 | Five banks that meet one new pattern together are rejected, never teach it, and so stay cohesive: 13 points at one bank |
| The same, and penalized trainers keep 5% of the buffer | `false_positives` costs 15 | |
| Their product, with recovery in proportion to the trust | `label_flip` within 1 | Noise keeps a rejected honest trainer rejected for ever |
| Their product, with fixed suspensions | `label_flip` costs 8: the model's oscillation, times the cohesion, hides a small mean | At most 12% of a trainer's updates are rejected |
| A long suspension at once for a cohesive trainer | 0 | Up to 70% are rejected: the cohesion of one buffer is noisy |
| **Opposition above a tolerance that falls with the cohesion, fixed suspensions** | `label_flip` 1.1, `fraud_denial` 0 | At most 10% are rejected. The new pattern is learned as without the penalty |
| The same with zero tolerance at a cohesion of 1.2, not 1.4 | The same | Up to 77% |

At the onset, honest banks with a new pattern are as cohesive as label flippers, at 4 to 5 times the typical value. Their opposition is 0, against 1.2 to 1.7.

**Wrong guess:** that evidence of innocence should count only with the update's weight, since an unmerged update provokes no opposition. Scaling only the negative scores biases the mean. Trainers
with a mean conflict of 0.2, against a tolerance of 1.3, never returned. A part of that design's success against attacks was this bias.

## Limits without memory

A cohesive group that nobody opposes gets no penalty, but a lower weight. Loss under `false_positives` by the largest trainers, and the worst bank's loss when five banks meet a new pattern with little noise:

| Weight | Attack | New pattern |
|---|---|---|
| Cohesion⁻², at least f^-0.5 | 6.7 | 2.2 |
| **Cohesion⁻², at least 1/f** | 0.6 | 3.0 |
| Cohesion⁻⁴, at least 1/f | 0.0 | 10.1 |

### Alignment

**Wrong guess:** that the direction penalty could go entirely. It did no harm among 40 trainers, where over 50 attacks stayed within 2 points. Steady pushes by the largest trainers on streams are neither opposed nor cohesive.

| Alignment as | `partial_flip` | `false_base` | Worst bank, with three banks that have own categories |
|---|---|---|---|
| Nothing | 17.5 | 10.6 | 0 |
| A part of the conflict penalty | 3.4 | 0 | 8.0 |
| A part of the response penalty | 3.5 | 0 | 22.1 |
| A penalty of its own, whose trainers keep 4% of the buffer | 4.6 | 0.4 | 0.8 to 1.6 |
| **A limit without memory** | 6.7 | 1.5 | 0.4 to 2.8 |

The fourth row is a little better, and needs another field per trainer in every record.

### What else stays

Without the response penalty, `sign_flip` cost the reference model 11 points on small data, against 0. The copy rule's second part, for groups, is replaced by the cohesion limit.

## Small buffers

A lone attacker has no cohesion, and in a buffer of 4 its mean opposition is 0.6 to 0.8. Among eight banks with one trainer each, sign and label flipping cost 8 to 38 points in seven of eight runs, and the four that were repeated cost
17 to 36 under the filter of rule version 7. Half the tolerance brought six of the eight within 2 points. But an honest bank of six on `issuers` has an opposition of 1.1, and that consortium then lost 4 points without any attacker.
Weighting the tolerance by the record weights cost another honest run 26. Both were undone.

## Considered and not built

- **Other banks' profiles in each batch.** They remove the differences between fraud rates that the [local update](local-update.md) gains 4% from, and an attacker can enrol a false one. Removing the column that identifies a
  bank [still leaves 14 points](bugs/sharded-attacks-pass.md).
- **Training against foreign rows of the shared model.** It needs no profile, but [erases an honest bank's risky channel](bugs/attackers-outvote-one-bank.md).
- **Letting an outvoted trainer win.** A framed bank's update points at its attackers. But a dispute is symmetric: raising the weaker side lets one attacker beat a bank, and lowering the stronger side lets one attacker that
  reads updates silence several.
- **Scoring with later buffers only.** It needs a sketch per trainer in the state. An attacker that reads the buffer can therefore still tune its opposition.

## Seeds that were not used for tuning

They were worse. By the largest trainers on seed 900 of `payments` and `issuers`, the worse run lost:

| Filter, with the same optimizer and trainers | `sign_flip` | `label_flip` | `false_positives` | `fraud_denial` |
|---|---|---|---|---|
| Rule version 7's, without a bound on rare entries | 1.2 | 32.6 | 27.2 | 27.8 |
| This one | 1.3 | 10.5 | 13.3 | 4.6 |

On the tuning seed, the last three lost about 1 point, and on seed 901 `label_flip` lost 18.7. The filter was not changed afterwards. These runs predate the later change of the staleness discount.

The whole step takes 1.7 s for 480 updates at 50M parameters, and 6.7 s for 1,920, on one core of a loaded machine (real; `benchmarks/step.py`, workload `trained`).

## Not solved

The invariant bounds the opposition that attackers provoke, and not harm where the honest loss is flat. [Sharded attacks](bugs/sharded-attacks-pass.md) use exactly that.

- Triggers cost 8 to 47 points of recall on `issuers`, and at most 14 on the tuning seed of `payments`. On small data, dropping the old bound on rare entries did not change the numeric triggers (34 and 43 points lost, against 31 and 41), and the categorical ones cost under 5.
- In the first rounds all cosines are large, so a fully opposed update has an opposition of only 1.45. On real processes with 40 trainers, label flippers kept 97% of their weight and cost 1.4 points.
  Counting a negative agreement twice while the buffer agrees has not been tried.
