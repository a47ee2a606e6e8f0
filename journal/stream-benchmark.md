# A benchmark with 1 to 40 million records per trainer

## Problem

The [earlier benchmark](realistic-benchmark.md) gave a trainer 10,000 to 40,000 records. Its central model overfitted, so the
federation could pass 100% of it, and the defaults were tuned against memorization instead of for learning. It scored only the pool.

## Decision

`stream=skewed` gives each trainer the generator's size factor times 4 million records, clipped to 1 to 40 million. `stream=uneven`
gives 80% of the records to one bank in ten, and to at most ten. One honest bank has a risky channel, and one a pattern of its own.
Each bank has a test set of its own, and central is `train_baseline` with batches of 1,024 on the pooled streams.

| Option | Cost | Verdict |
|---|---|---|
| Generate each batch when it is drawn | 3 us per record on `payments`, against about 1 us to train on it. A fraud of `issuers` needs 256 evaluations | Too slow |
| Store every record | 52 GB at 100 trainers | Too large |
| **Store a sample of each class, with its weight** | 500 MB, mapped by all runs | Chosen |

Every training loop here draws class-balanced batches, and `volary train` itself holds class-stratified blocks, so a sample with its
weight is what a trainer sees anyway. The samples hold 600,000 frauds and 2 million legitimate records, for a model of 100,000 parameters.
With 100 trainers, central is 74.5 AUPRC points on `payments` seed 1.

## Limits

- Rows repeat. At 1,200 trainers a trainer has only about 500 frauds and 1,700 legitimate rows, so that size is not free of memorization.
  The effect of the sample size was not measured.
- A real trainer computes about 200,000 records a second, and a simulated one about 200. `steps_per_second` raises that, but
  the real rate would take hours for 100 trainers. [More steps](local-update.md#more-work) were measured up to 40 times the default.
- Transfers take as long as at 50M parameters (0.5 s, or 5 s at a slow bank), while the submit interval is that of a small model.
  `min_submit_interval_seconds=20` gives the interval of 50M parameters.
- The records are stationary, and labels are not late.
- Central keeps the checkpoint that is best on the test set, which favours it.

## Tuning and held-out data

Defaults were tuned on `payments` seed 1, and against small data on `clusters`, `rules`, `profiles` (seed 1) and the attack tests.
No constant was chosen on `issuers` or on seeds from 900 on. They are not unseen, though: the source of `issuers` was read while the streams were written,
seeds 900 and 901 were run after each of three versions of the defaults, and `payments` seed 900 revealed one fault. The next evaluation needs new seeds.

Commit 06fc242 has the benchmark with the learning of release 0.7.0, and is the baseline: put its `src` on `PYTHONPATH`.
