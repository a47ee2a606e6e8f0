# Differential privacy, with time as the budget

Figures are simulated unless they say otherwise, and each is one run. Constants were tuned on `payments` seed 1, and FULL_STEP_COUNT on seed 931.

## Problem

[Category support](category-support.md) stops one attack and proves nothing. A bank's review asks for a bound on what any attack learns about one record. Opacus gives one, but its accountant
lives in a process: a restart begins again at zero, and five banks spent all of ε = 3 while one version committed.

## The budget

| Design | Why not |
|---|---|
| A counter for each partition in the state directory | A restored or copied directory resets it |
| The counter, checked against the store's sequence numbers | They count accepted updates. A replica also reads the updates that it refuses, and it can state any number. They prove that a directory is old, and never that it is current |
| A partition's life begins when its file is first seen | That time is state too, and a renamed file would be new |
| **Intervals of time** | Chosen |

A record's lifetime follows from its date and the policy. A step pays with an interval that lies within it, and a process claims nothing from before its own start. So the shares sum to at most 1 with no state at all.
The ledger adds what time cannot: it survives a clock that moves back, and it pins the policy. A sequence number that the ledger lacks proves a restored or copied directory. The trainer then drops its unsent steps,
and claims nothing before the head's time. [Time alone is not enough](#budgets-that-were-spent-twice) against two spenders at once.

Pacing by time also keeps promise 5: a trainer can answer a request for work at any moment, with whatever interval has passed.

The accountant is `dp-accounting` at one Rényi order, which makes costs additive across restarts, sampling rates and libraries. That needs about 6% more noise than the exact Gaussian bound. Its version 0.7.0 pins
`typing-extensions` below what PyTorch needs, so the lock has 0.6.0. Opacus's accountant would have added PyTorch, 350 MB of memory, to `volary train`. Opacus's secure mode needs an extra package, and its batches come from
a seedable generator, so both draws use ChaCha20 here.

## What else depends on records

| Source | Under a policy |
|---|---|
| Holdout, its reports, the trigger search | Off. The split's window also depends on the other records |
| Class-balanced batches, the bank's fraud rate in the loss | All frauds and a constant share of the legitimate records. That keeps the bank's own rate without reading it |
| Preconditioner, row factors, category hiding and support, anchoring | Off |
| A divisor, such as the batch size | None. Each tensor is scaled after the noise |
| Which rows are present | Noise covers every coordinate before the residual and the selection |
| A record that overflows the model | It adds zero. A NaN would show through any noise |
| The roster's record count, the time of a submit, a pause, a refused file | Not covered |

## The step

One update is one step on all usable records. Each record's gradient is scaled to the norm of its error, at most 1, without being formed: a layer's gradient is an outer product.
One core sums 230,000 records a second at 1M parameters and 13,000 at 50M, where the noise takes 1.7 s (real, on a loaded machine).

`benchmarks/private_learning.py` with 24 trainers for 1,800 s, each with the noise of the mean of 50, and 29,000 frauds per trainer. Without privacy the AUPRC is 73.9.

| Change | AUPRC at ε = 3 |
|---|---|
| The norms of the usual update, shorter by sqrt(100 x share) | 68.1 |
| Errors times 2.5 before the clipping | 67.7 |
| Full length | 71.2 |
| That with almost no noise | 72.1 |
| Full length, and half the embeddings' norm | 70.0 |
| Full length, and the embeddings' weight in the clipping 8 instead of 3 | 70.0 |
| Twice the layers' norm, embeddings 3 instead of 2 | 72.6 |
| Three times, embeddings 6 | 72.2 |
| Twice, embeddings 5, weight 1.5 | 73.6 |

**Wrong guess:** that noise would be the limit, so that steps should be short. At these sizes it cost 0.9 points, and short steps cost 3.1.

| Other data | Without privacy | ε = 3 | Slow recall |
|---|---|---|---|
| `payments` 931 | 68.3 | 68.0 | 85, 85 |
| `issuers` 930 | 58.6 | 55.6 | 64, 53 |
| `issuers` 931 | 48.8 | 49.3 | 36, 48 |
| `payments` 931, 950 frauds per trainer | | 50.6 | 85, 67 |
| `payments` 931, the noise of only 24 trainers | | 62.2 | 85, 79 |
| `payments` 930, **1,200 trainers with their own noise**, 600 s, 19,000 frauds | 63.6 | **55.9** | 60, 63 |

The last row misses the goal of 95% with 88%, and the filter rejected 4.6% of its honest updates. The smaller runs had flattered it, since each of their trainers had a seventh of the real noise.
Four more runs of 1,200 trainers had a lifetime of 300 s, at which the trainer without privacy has 58.9. Seed 930 was thus tuned on too.

| Change | AUPRC | Honest updates rejected |
|---|---|---|
| Almost no noise | 59.3 | 1.6% |
| Embeddings' norm 2 (**the default**) | 54.9 | 1.4% |
| Norm 3, and only the 300 rows with the largest running noisy sum | 53.8 | 2.5% |
| That with half of every norm | 54.4 | 1.9% |

So at full size the noise is the limit after all, and the result is 93%. Selecting rows from earlier noisy sums gained nothing. The tables above this one have an embeddings' norm of 5.

A real lifetime has far more updates than a simulation. With the noise of 24 trainers, five times the updates gave 58.8 instead of 62.2, because the rule's rate had long been at its final value. Steps that stay at full length
down to a share of 1/7,000 gave 62.4.

All these runs precede the change that keeps the rule's rate high for longer with more records. After it, `payments` 931 gave 69.8 without privacy and 68.5 with it, at a norm of 5.

## Canary audit

An attacker who knows every other record reads all noisy sums of a lifetime, during which the ledger is lost, and projects them on a canary's gradient. In 8,000 trials each with and without the canary, the scores
were 0.524 standard deviations apart. For Gaussian scores that is ε = 2.85, with a 95% range of 2.67 to 3.03, where the policy says 3. The test suite repeats it with 800 trials, and checks that it detects half of the noise.
The Opacus path has only a test of its noise's deviation, its sampling rates and its clipping.

## Promises 4 and 5, on real processes

`benchmarks/private_cluster.toml`: 20 trainers, 3 replicas with etcd, f/K = 25%, 150 s of a lifetime of 240 s, on three loaded cores. Each trainer has the ratio of signal to noise of 20,000 frauds. Attackers add no noise.

| Attack | AUPRC | Balanced accuracy | Attackers' weight | Longest commit gap |
|---|---|---|---|---|
| None: the attackers train honestly | 76.9 | 93.7 | | 4.3 s |
| `label_flip` | 76.5 | 93.6 | 0.65 | 4.1 s |
| `sign_flip` | 75.0 | 93.2 | 0.22 | 4.2 s |
| None, with the final constants and rule | 72.5 | 93.5 | | 4.3 s |
| `sign_flip`, likewise | 71.6 | 93.3 | 0.20 | 3.8 s |

The first three rows have an embeddings' norm of 5. It probably suits these 20 trainers better, on data where merchants matter. The default is the one that was best at the brief's size, though the
runs of norm 5 and 2 there had different lifetimes.

This is the easy regime. Over 30 days one honest update is mostly noise, by an estimated factor of 15 or more, and an attacker's of the same norm is all signal. Promise 4 was not measured there, and should not be
assumed. There is also no trigger defence and no alarm from holdouts.

## Budgets that were spent twice

An independent review found the Rényi accounting correct, and these ways around it.

| Way | Cause | Now |
|---|---|---|
| A successor, run beside its predecessor as documented | It inherited the policy, and both spent the same time | The predecessor's policy must be closed first. Splitting the budget would double the noise's variance for good |
| Two live copies | The loser of a race took the refusal's sequence number as its own, and competed for every later update | A lock on the key file, and a standby of 120 s after a foreign update or a conflict |
| Another time column | Each record got a second lifetime | The ledger pins the settings |
| Opacus: two backward passes, or several rows per record | Opacus clips rows. Only its `PrivacyEngine` forbids accumulation | The gradients are counted against the batch |
| Opacus: a NaN in a batch that is split into several passes | It was removed from a concatenated copy | Each part is cleaned |
| Opacus: a second optimizer, private tensors, 16-bit sums | No noise covers the first two, and rounding exceeds the sensitivity | Refused |

Exiting on a foreign update was rejected: the sequence number is one replica's word, so a liar could end every trainer. With the standby, a real copy that had its own key file
overlapped the original by 0.03 s in a minute, of a lifetime of 30 days. A replica that hides the other copy's updates still defeats it. The loss's reduction cannot be checked: a mean makes each
record's gradient depend on the batch's size.

## A lifetime of 30 days

This was the first default. Its options `is_compressed` and `late_lifetime_days`, and FULL_STEP_COUNT, are deleted.

Four real `volary train` processes adopted the default policy while they ran. The longest commit gap was 2.9 s at the switch, and 1.1 s afterwards, through a kill, a restored directory and a missing file.
The rest is simulated: `payments` 977, 24 trainers with the mean noise of 1,200. Without privacy the AUPRC is 73.1 after 15 minutes.

| Lifetime | Run | AUPRC |
|---|---|---|
| 30 minutes | 30 minutes | 71.0 |
| 2 hours | 2 hours | 72.8 |
| 30 days | 30 minutes, 2 hours | 38.6, 43.7 |
| 30 days, with the noise of 24 trainers | 1 hour | 28.8 |
| 30 days, f/K = 25%: honest, `label_flip`, `sign_flip` | 15 minutes | 27.8, 27.5, 25.4 |

The curves still rose. The filter rejected up to 10% of the honest updates in the last row, also without an attack. Runs of 15 minutes do not show what attackers accumulate in 30 days.

## Thirty days in thirty minutes

Steps shrink with the square root of their share, so m real steps have the signal and the noise of one step that has m times the share and sqrt(m) times the length. `is_compressed` takes such steps. It also advances the rule's
rates m times as fast, and shortens its moving average m times, since 12 real rounds average none of a lifetime's noise. Long steps overshoot, which understates the result, and 24 trainers with a seventh of the noise overstate it.

With a final rate of 0.1, three compressed runs that kept the average had 96%, 96% and 91% of the AUPRC without privacy (9500, 9501, `issuers` 9502). The rule's final rate for layers then rose to 1, and their steps became too long. This table has that rate.

| Steps of full length: layers, table | `payments` 9500 | `issuers` 9502 | `payments` 9511 | `issuers` 9512 |
|---|---|---|---|---|
| No privacy | 80.4 | 55.2 | 72.2 | 52.6 |
| 7,000, 7,000 | 72.9 | | 65.4 | 40.2 |
| 1,200, 7,000 | 75.3 | 44.1 | | |
| 400, 7,000 | 77.5 | 53.3 | 69.7 | 43.4 |
| 70, 7,000 | 71.8 | | | |
| 400, 28,000 | 75.9 | 47.1 | | |

The first two seeds were tuned on. The last two ran with a newer filter; with the older one they had 70.2 of 71.8 and 45.0 of 49.4.
Instead of shorter steps, a roster with a policy now keeps the final rate of 0.1. That gives **69.8** on 9511, and **48.0** on 9512. A bank's own policy does not lower the rate, and gets the table's second row.
With the older filter and a slightly different schedule, 1,200 trainers with their own noise and a lifetime of 10 minutes had 63.3 of 70.5 (`payments` 9510), and were still rising.

For promise 4, the second half of a run gives each update a trainer's whole noise at 30 days (`late_lifetime_days=30`). Attackers with f/K = 25% start then, and add no noise. The norm budget limits each of their steps to about 38 real ones, so
the half stands for about 10 hours of their push. The honest runs decline too, under the noise of only 24 trainers.

| Rule, seed | No attack | `label_flip` | `sign_flip` | `sharded_ascent` |
|---|---|---|---|---|
| Final rate 0.1, 9500 | 72.8 | 72.9 | 70.0 | |
| Final rate 0.1, 9501 | 57.8 | | 61.1 | 52.5 |
| Final rate 1, older filter, 9511 | 57.5 | | | 10.5 |
| **Final rate 0.1, newer filter, 9511** | 61.8 | | | 38.7 |
| Final rate 1, newer filter, 9511 | 58.3 | 52.7 | 29.7 | 13.4 |
| That with the noise of a lifetime of 30 minutes, uncompressed | 68.5 | | | 69.2 |

**Promise 4 does not hold at that lifetime.** The attackers keep a weight of 0.25 to 0.38, where the short lifetime leaves them none, and the honest updates' mean is too noisy to oppose them. The lower rate only delays the loss. The rows with a rate of 1 had 400 full steps of layers.
Untried: to reject updates that agree with their author's earlier ones more than the policy's noise allows. That would bound an attacker's signal by an honest trainer's.

## One hour for each partition

| Option | Why not |
|---|---|
| One release every 2 hours, for 30 days | 1,200 trainers then fill a buffer every 48 minutes, so promise 5 never holds |
| One release every 2 hours, sent again in short steps | The tests count rounds, and attackers would have 500,000 of them. A repeated update also never responds. Not built |
| A short lifetime for each day's records | A day has a thousandth of the frauds, so every later update would be noise |
| **A short lifetime, for partitions of 90 days** | Chosen. Promise 5 holds only during a lifetime |

All runs have 24 trainers and f/K = 25%. On `payments` 9511, a first sweep gave the second half of 30 minutes a trainer's whole noise at a longer lifetime:

| Noise of | 2 hours | 8 hours | 32 hours | 5.3 days |
|---|---|---|---|---|
| No attack | 69.3 | 68.6 | 68.1 | 67.4 |
| `sharded_ascent` | 69.6 | 68.7 | 67.6 | 66.2 |

**Wrong guess:** that the noise of one update decides. Over 15 minutes it hardly matters; the loss of 23 points also needs the many steps of a long lifetime. So the next runs cover whole lifetimes, with each trainer's own noise and attackers from the start.
Without privacy that seed has 72.2 after an hour, and with the mean noise of 1,200 trainers 69.8.

| Lifetime, frauds per trainer | No attack | `sharded_ascent` |
|---|---|---|
| **1 hour**, 26,700 | 66.0 | 65.7 |
| 2 hours (the limit) | 64.1 | 63.8 |
| 1 hour, and a second one on an eighth of the records | 59.5 | 50.4 |
| **That with a tenth of the step's length in the second** | 65.6 | 64.5 |
| 1 hour, 3,300 | 52.2 | **39.1** |
| 15 minutes, 3,300 | 53.7 | 52.1 |
| 5 minutes, 530 | 44.6 | **40.5**, and 26.6 with `sign_flip` |

The third row nearly shipped: a later partition replaced the model with noise, even without attackers. The norm budget follows the honest updates, so shorter honest steps shorten the attackers' too.
The first partition has no such remedy, since a trainer may not read its own fraud count. Small trainers therefore remain open.

`payments` 9920 was not tuned on. These runs have the filter of 1cda41da, and a first form of the limit on a table row's step.

| Lifetime | No attack | `sign_flip` | `label_flip` | `sharded_ascent` | Honest updates rejected without an attack |
|---|---|---|---|---|---|
| 1 hour | 55.6 | 56.1 | 57.9 | 58.6 | 3.6% |
| 30 minutes | 54.2 | 51.3 | | | 7.2% |
| 15 minutes | 53.5 | 49.0 | | | 8.7% |

Sign flips delay the descent, and a short lifetime ends before it has caught up. The run without an attack is the lowest of its row, so differences of 3 points are within the noise of one run.
The earlier filter rejected 0.2% of the honest updates on 9511.

With the mean noise of 1,200 trainers, an hour gave 68.0 of 68.0 on that seed, and 49.8 of 55.6 on `issuers` 9922. The compressed 30 days had 97% and 91%, so **the shorter lifetime does not bring the goal of 95% closer**.
An hour of 1,200 trainers with their own noise takes over 2 hours of one core, and was not run.

`benchmarks/private_cluster.toml` ran the first 150 s of the default lifetime on real processes (seed 9921, three loaded cores). Promises 1, 2, 3 and 5 held, with commit gaps of at most 4.4 s.
AUPRC was 66.9 without an attack and **56.2** with `sign_flip`, and both still rose.

## The pause, as an operator sees it

Two `volary train` processes ran a lifetime of 50 s on a real store. One was killed, restored from a copy during and after the lifetime, and started with an empty directory. None of that
gave time back, and no version followed the lifetime. The test found four other faults, all fixed:

- `status` said only that updates were missing, and the trainer's log had no date. A trainer with a pending update logs nothing, so the store names the pause from the roster's policy.
- The Opacus loop waited for the next partition without a message.
- A `--start-time` with the wrong year was accepted. It cannot be changed, so the first partition, with nearly all records, would never have trained.
- The first claim's discard showed every trainer as `failing` until the first lifetime.

Health stays critical between lifetimes, since no version commits.

## Decision

It is off by default everywhere. It costs over 2 points at 1,200 trainers and at small ones, trains only one hour in 90 days, and turns off federated evaluation.
[Secure aggregation](secure-aggregation.md) would let the trainers share one noise, and is deferred.
