# Telling a jump to other weights from training

## Problem

The SDK sent `parameters - version` as work, whatever had changed the parameters. On a real one-replica store, four trainers that resumed from
their own checkpoints undid a rollback (recall 0.07 instead of 0.82), and Hugging Face's `load_best_model_at_end` was merged after the next start.
[Master weights](bugs/master-weights-undo-a-rollback.md) were a known case of the same kind.

**Invariant.** The parameters count as work only while they descend from the values that the SDK last wrote. A restore to a point after that write,
as early stopping within one work period does, is therefore work.

## Options

| Option | Verdict |
|---|---|
| A limit on the norm of a change | Not built. A tenfold learning rate, or a first step, is as long as a return by ten steps |
| Count only changes inside `optimizer.step` | Not built. numpy has no such event, and hand-written PyTorch updates are valid |
| Treat every `load_state_dict` as a jump | Not built. It discards early stopping within a period, and loops that compute a step on a copy |
| A watermark in the written values | Not built. At 4,096 entries, five standard errors against a jump of 10% need a mark of about 1% of each value, and 17 parameters give no power |
| A second copy of the model | 200 MB, and it knows only one earlier state |
| **A history of a fixed sample, with the framework's events as hints** | Built. About 2,000 entries and 256 points, spaced by the logarithm of their age: 2 MB at any model size |

A change is a jump if its result is an exact copy of an earlier point, or if it is three times longer than any recent step and ends three times closer
to the convex hull of the earlier points than to that of the descendants. The hull covers moving averages and the points that the history has dropped.
A new initialization is near nothing, so it is found by the regression slope of a tensor on its previous values. In PyTorch, `load_state_dict`, or a change
between the steps of an optimizer that made all others, stands in for the nearness.

## What each part gained

Simulated with `python -m benchmarks.sdk_jumps`: logistic regression and a small network, SGD and Adam, three batch sizes, two non-IID trainers. Seeds 0, 1,
10 to 13 and 20 to 23 were used for tuning.

| Change | Before | After |
|---|---|---|
| The next step must confirm a jump by being short again | A tenfold rate discarded work in 6 of 24 runs, 645 times in all | 0 of 24 |
| A lone change that resembles the previous period's work is work | A loop that skips its calls in some periods lost work in 23 of 48 runs | 0 of 48 (other seeds) |
| A new initialization must be 1.5 times a tensor's recent step, not 1 | Inverted labels: 33 discards in 48 runs | 18, with the same 42 runs detected |
| The parameters before the first version are a point, and no part of the hull | 16 existing tests lost their first step, which pointed towards those values | None |

Wrong guesses:

- An exact copy seemed proof. Deterministic training reaches the same bits after a rollback, so a copy with the same predecessor, or by the same step again, is work.
- The first change after a write counted as a step. Master weights that drift slowly would then raise the limit with them, so it counts only where there are few others.
- The check stopped at a failed write. That is exactly when a loop that has diverged loads a checkpoint.

## Result

Simulated, on seeds 30 to 33, which were not tuned on. Runs with a wrong verdict, of 48:

| Case | A sample after every step | One per 20 steps |
|---|---|---|
| Plain training, a rollback, skipped calls, or a tenfold rate | 0 | 2, in 17-parameter models |
| One step at 100 times the rate | 0 | 3 |
| The mean of the period's own iterates | 0 | 1 |
| All labels inverted | 0 | 16, with 17 discards in all |
| A checkpoint | 0 | 2 |
| A checkpoint, then training | 0 | 41 |
| The same after a rollback | 0 | 19 |
| A moving average | 3 | 47 |
| A new initialization | 1 | 6 |
| Master weights | 0 | 48 |

The right column is the limit of any test on values: 20 steps towards a local optimum also return to earlier weights. It applies only to loops without a
`torch.optim` optimizer that ignore the advice to synchronize before every batch. The worst tuning run was a tenfold rate that converged in one step: two runs
had 101 discards, which the SDK turns into an `InputError` that names the switch.

On a real store with the default rule, two trainers and 16 versions, one run each of 15 PyTorch loops discarded nothing: AdamW, warm restarts at 1,000 times the
rate, L-BFGS, hand-written SGD with many and few calls, sparse embeddings, bfloat16, clamping, pruning, unfreezing, SAM, Lookahead, a compiled step, a new optimizer per
period and early stopping within a period. A loop that loads every step through `load_state_dict` lost its first two, until the changes below. Nine jumps were all found, among them
EMA, SWA, `reset_parameters` of one layer and a partial load. The two reports above give recall 0.86 and an unchanged loss.

A sample costs 66 us in numpy, and the samples of a PyTorch step 92 us, for a model of seven tensors on one core. `volary train` and the simulator never load other
weights, so they run without the check.

## Honest loops that an independent test broke

Two non-IID numpy trainers on a real store lost work in 7 of 27 runs, and three of those ended in an `InputError`. Training does return to earlier weights: to its local optimum.
After the changes all 27 keep their work, and they were used for tuning, as were seeds 0 and 1. The table gives simulated runs with a wrong verdict, of 48, on seeds 40 to 43.

| Change | Case | Before | After |
|---|---|---|---|
| A return to the last period's end is confirmed only by slow progress: a net distance of over twice the longest later step. Under 1.3 times, the loop converges in each step | Fast convergence, a sample per step | 48 | 3 |
| A long change along the recent work is training, if the elapsed time allows it at the recent speed | Periods of 1 to 200 steps with irregular calls | 23 | 0 |
| | The same, a sample per period | 10 | 0 |
| The first change after a rollback has the ratio 1.5 | Rollback, checkpoint, then training, a sample per period | 18 | 0 |
| | Master weights after a rollback, a sample per period | 18 | 0 |
| A new trainer's first load awaits the next change, and loads count as steps after two in a row | Loading every step (real store) | 2 steps lost | 0 |

The cost is one missed run of 48 with master weights and a sample per step. The direction alone, without the time, also accepted 9 of 24 checkpoints and 7 more of 24 moving averages.

Still wrong with a sample per period and no rollback: master weights (48), moving averages (48) and a checkpoint before training (42) are missed, and inverted labels lose one
period (14). After a rollback, the lower ratio rejects only one period, since an honest loop could otherwise never continue, so master weights can undo a short rollback
in their next period. Deterministic full-batch training that converges to the same bits in every period equals a reloaded checkpoint (9), and needs the switch: eight Newton
steps per period raised `InputError` on a real store. A new trainer that trains a copy and loads it once per period raised `InputError`. It now keeps all work if a `torch.optim` optimizer
trains the copy, and otherwise loses its first two periods.

## Repeated loads

A second load of other unknown weights raises the step's length to that of the load, so that a loop which computes its steps elsewhere loses only two. A third such load is therefore merged. A test as a user found that with a
checkpoint plus 0, 0.3 and 0.6 in every weight. The first guess was that the two loops cannot be told apart. The samples cannot, but the framework's events can: a loop with a `torch.optim` optimizer
takes its steps with that, on the module or on a copy, and both cases have their own rule. So the two allowances (the longer step, and loads that count as steps after two in a row) now end with the first optimizer step,
even one that follows a confirmed jump. Such a loop gets an `InputError` at every third load. Without an optimizer it stays open, and only an exact checkpoint is found in the trail.
