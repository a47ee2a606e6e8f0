# Speed of the local step

## Problem

A simulation of 400 s with a backdoor (seed 1, 25% attackers, 100k parameters) runs 49,000 steps of batch 128 on a
64-64-32-1 network. A step took about 350 us, of which the matrix products (4.7 MFLOP) took about 75. The rest was numpy's
overhead on small arrays: `np.unique`, `np.add.at`, reductions along the batch, and broadcasts over rows of 4 values.

## Measurement

On a shared AMD EPYC with OpenBLAS's AVX2 kernels, the same run took 23 to 36 CPU seconds, depending on the other load.
Consecutive runs therefore gave wrong ratios. For the figures below, the variants ran in turns of 60 work items on one core.

## Options

CPU seconds that each change saved, on top of the rows above it. The first eight are from a series whose baseline took
29.7 s, the others from one whose baseline took 23.8 s. Data generation is excluded, because its page faults vary by 1 s.

| Change | Saved |
|---|---|
| Native gather with the norm bound, gradient sums by hash table, and row update | 6.3 |
| Products with a constant vector instead of `sum` and `mean`; `dot`; a zero vector in the ReLU | 1.7 |
| `take` instead of indexing | 1.7 |
| k-means by products, with early exit; a sort instead of `np.quantile` | 0.9 |
| The norm bound without a branch | 0 |
| Test set encoded once (20 MB in the simulator), chunks of 1,024 rows | 0.6 |
| No copies of local changes that are zero | 0.3 |
| No reads of the labels and patterns of drawn records; `//` instead of `%` | 0.1 |
| Prefetch in the gather | 0.2 |
| Fewer temporary arrays in batches; k-means in float32 | 0.5 |
| Native bias with ReLU, and native ReLU mask | 0.7 |

## Result

Three runs each. The rows of single steps include the regularizer. After 5 steps, the parameters differ by at most 6e-8.

| | Before | After |
|---|---|---|
| Simulation, s | 25.7, 26.2, 26.0 | 14.0, 14.3, 14.4 |
| Its steps, s | 17.6, 18.2, 17.1 | 8.3, 8.7, 8.2 |
| Step at 100k parameters, us | 309, 285, 287 | 149, 140, 141 |
| Step at 1M, us | 423, 456, 478 | 263, 279, 286 |
| Step at 50M, us | 6744, 6562, 6781 | 6155, 5908, 6109 |

The step is 2.1 times as fast. The simulation, at 1.8 times, misses the aim of 2. Of its 14 s, about 5 are matrix products,
and 2.5 are data generation, the codec and aggregation. The rest is spread over many numpy calls of 1 to 5 us, mostly in
the sampling, the loss, the damping and the regularizer, which stay in Python.

## What failed

- The branchless bound halved the gather in a microbenchmark and changed nothing in the simulation. There the gather waited
  for cache misses, and prefetching halved it. Specializing it for width 4 gained 15 to 25%, and was dropped.
- `-fno-trapping-math`, which the codec uses, made the gather take up to twice as long. Without it, GCC does not vectorize
  `errors *= activations > 0` (7.6 us against 4.4 in numpy), but does vectorize a selection (2.0 us).
- Writing the three feature blocks into one array with `out=` took 97 us per 1,536 records, and `concatenate` took 71.
  Feature-major order took 49, but then the copy of each batch cost more than that saved.
- No transposed layout made a product measurably faster.
- A column of ones in place of the first bias saves 4 us a step. The native ReLU makes that unnecessary.

## Hidden width

At 50M parameters the hidden layers had 896 and 448 units. A record took 4 million operations, so a core's arithmetic allowed 19,000 records a second,
and the optimizer trained 14,000. **Wrong guess:** that updating only the touched embedding rows would close the gap to 200,000. The steps already did.

The simulator, 24 trainers, seed 931, one run each, with the table of the 100k model. Shares are of the central model with 64 units:

| Data, duration, steps a second | 64 units | 128 | 256 | 384 | 896 |
|---|---|---|---|---|---|
| `payments`, 600 s, 1.28 | 91.7% | 92.4% | 92.1% | | |
| `issuers`, 600 s, 1.28 | 80.0% | 83.6% | 83.9% | | |
| `payments`, 300 s, 1.28 | | 87.5% | | | 87.7% |
| `issuers`, 900 s, 5 | | 94.5% | | 90.6% | |

Rows differ in other settings too. New models with a table now have at most 128 units. At 50M parameters the optimizer then trains 158,000 to 164,000 records per CPU second
on a loaded core, of about 280,000 that its arithmetic allows. Matrix products take half of the time, reading and writing rows 20%, and the update's moving average 9%.
The simulated samples hold 600,000 frauds, so wider layers may still pay with far more. Existing models keep their widths, and so do the store's and the step's benchmarks.
