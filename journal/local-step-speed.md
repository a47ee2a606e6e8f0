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
