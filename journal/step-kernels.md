# The step's kernels

## Problem
A step merges 480 updates of a 50M-parameter model in at most 2.5 core-seconds and 2 GB, with the same bytes on every
machine. Dense copies would take 96 GB. `np.add.at` into model-size arrays takes 12 s for the merge alone (24 decoded
uniform updates, times 20).

The workloads are those of [codec.md](codec.md). Unless stated, times are milliseconds on one core of an AMD EPYC
(family 26) shared with other work, the best of five alternating runs. Single runs varied by up to 2 times, and two
identical builds differed by 3% in their best.

## Design
Three passes read the encoded payloads: validation with statistics, sketches, and the merge. A fourth reads only the
values of tensors that a clamp changes. The merge takes one block from every update at a time. Its 32,768 accumulators
(256 KB) stay in the L2 cache, and each packs the value sum and the contributor sum into one 64-bit addition. Threads take
disjoint blocks or updates. Each block gets its own fixed-point unit, from the sum of its updates' largest terms, so no
input overflows and one large block costs the others no precision. Other block sizes were not tried.

## Similarities: a sketch, not a sample
The plan was to compare updates on a seeded sample of coordinates. Root mean square error of the cosine between 24
trained updates, over 10 seeds; the true cosines have a mean of 0.26 and a standard deviation of 0.17 to 0.20:

| Method | 1M | 50M |
|---|---|---|
| Uniform sample of 8,192 coordinates | 1.14 | 0.54 |
| of 65,536 | 0.36 | 0.92 |
| of 262,144 | 0.15 | 0.43 |
| Count sketch of width 4,096 | 0.012 | 0.015 |
| **of width 8,192** | 0.009 | 0.009 |
| of width 16,384 | 0.007 | 0.006 |

A few coordinates carry most of each dot product, and a sample usually misses them. Stratifying by tensor would help
and was not measured, but a sample can still miss a few-coordinate spike. A sketch reads every entry.

## Each change by itself
| Change | Kernel | Before | After |
|---|---|---|---|
| AVX2 decoder instead of scalar code with BMI2 | scan, trained | 607 | 225 |
| | scan, uniform | 818 | 310 |
| AVX-512 decoder instead of AVX2 | scan, trained | 225 | 175 |
| | scan, uniform | 310 | 202 |
| Run-time dispatch instead of a baseline x86-64 build | all, trained | 4,617 | 950 |
| Prefetching the blocks of later updates | merge, trained | 364 | 328 |
| | merge, uniform | 810 | 463 |
| 16-bit multiply-add instead of exact `sgemm` | two 480 × 480 × 8,192 products | 82 | 31 |
| Two sketches from one decode (96 updates, times 5; best of three) | trained | 795 | 528 |
| | uniform | 896 | 646 |
| Scratch memory aligned to cache lines (reverted) | all, trained | 874 | 867 |

- OpenBLAS ran its AVX2 kernel on this CPU, which explains part of the gain over `sgemm`. The integer kernel also halves
  the sketches' memory, and takes BLAS out of the step. Rows have a norm below 2^15, so by the Cauchy-Schwarz inequality
  no partial sum overflows 32 bits.
- The scalar decoder was first unrolled and split into two phases. Once AVX2 existed it became the plain loop again, which
  slowed the baseline build from 3,550 to 4,617 (trained).
- A sketch of the signs was computed beside the values, for a vote on mixed products. No rule used it, and it was removed.
- The merge computes its terms in chunks of 256 to keep them in the L1 cache. Any gain was within the noise.

## Distance from the roofline
Each pass reads 0.5 GB, which is about 20 ms, so memory is not the limit. A scatter needs at least one cycle per entry,
and there are three (two sketches and the merge); decoding 16 entries takes about 50 instructions, three times. For 360M
uniform entries that is an estimated 2.5 billion cycles, or 0.7 to 1.0 s. Decoding offsets only once would save two of
the three decodes, but would hold 720 MB more and read it back twice.

Medians of the whole step with the default rule, in three runs of `benchmarks/kernels.py --distinct-count 16
--repeat-count 3` while 18 to 46 other tasks shared the 32 cores: trained 0.92, 0.92 and 0.98 s; uniform 2.07, 2.20 and
2.64 s, with a best single step of 1.52 s. The uniform workload is thus 2 to 3 times above the estimate, and one run
missed 2.5 s. A second EPYC machine, which showed no gain from the AVX-512 build, took 1.3 to 1.4 s (trained) and 2.5 to
2.6 s (uniform) for the kernels alone, with one sketch.
