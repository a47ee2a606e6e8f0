# The sparse format

## Problem
An update of a 50M-parameter model must cross a 2 Mbps link in about 4 s: 1.0 MB, never above 1.25 MB, for the top 1.5%.
That is 10.7 to 13.3 bits per entry, of which uniformly spread indices need 7.5. The step reads 480 such updates (360M
entries) three times within 2.5 core-seconds, so decoding must cost well under 1 ns per entry. Payloads come from
attackers.

Two workloads, both from `benchmarks/kernels.py`: `trained` is local SGD of the reference model for 8 to 128 steps, and
`uniform` is Gaussian noise. Times are from one core of an AMD EPYC (family 26, AVX-512) that was shared with other
work; each is the best of at least three runs.

## Indices
Bits per index, computed on the same selected entries with the best parameter for each block:

| Code | trained 1M | trained 50M | uniform 50M |
|---|---|---|---|
| 16-bit offset in the block | 16 | 16 | 16 |
| Byte gaps with an escape byte | 9.73 | 9.11 | 8.17 |
| Elias-Fano | 4.32 | 2.80 | 8.03 |
| Rice | 3.54 | 1.90 | **7.59** |
| **Exp-Golomb** | **2.64** | **1.10** | 7.77 |
| Block headers, in addition | 0.25 | 0.19 | 0.21 |

Real updates are clustered, in embedding rows and dense layers, so their gaps are far from geometric. Exp-Golomb costs
0.18 bits on noise and saves 0.8 to 0.9 on real updates. Elias-Fano can also express a repeated index, which would let
an attacker stack entries past a clamp; a gap code cannot.

Prefixes, suffixes and values are separate streams. The position of the i-th one bit of the prefix stream then gives
the position of the i-th suffix, so 16 entries decode at once.

zlib on the finished payload gains 2% (trained 1M), 16% (trained 50M, before the range was narrowed) and 0.3% (uniform).
It was left out: blocks would lose random access, and the store would inflate hostile input.

## Values
Relative L2 error of the selected values, mean of three trained updates:

| Quantizer | 1M | 50M |
|---|---|---|
| 4 bits, linear, scale per tensor | 0.49 | 1.52 |
| 4 bits, powers of two above the top-k threshold | 0.46 | 1.00 |
| 4 bits, logarithmic from minimum to maximum, per tensor | 0.19 | 0.47 |
| The same per block | 0.19 | 0.42 |
| 3 to 5 bits per block, 15 octaves (first version) | 0.11 | 0.18 |

The wrong guess was that top-k values span a narrow range, as on noise (under one octave; 3 bits give an error of 0.06).
A trained 50M update has fewer nonzeros than 1.5%, so top-k cuts nothing and the values span more than 15 octaves. No
fixed 4-bit code covers that. The next question was how much range a block should keep. Here the error includes the
omitted entries:

| Width, range | 1M: bytes, error | 50M: bytes, error | 50M: embedding entries sent |
|---|---|---|---|
| Up to 5 bits, 15 octaves | 14,724, 0.108 | 462 KB, 0.184 | 100% |
| Up to 6 bits, 15 octaves | 14,936, 0.084 | 533 KB, 0.086 | 100% |
| Up to 5 bits, 10 octaves | 14,724, 0.108 | 429 KB, 0.131 | 99.5% |
| **Up to 5 bits, 7.5 octaves** | 14,709, 0.101 | 359 KB, 0.102 | 97.2% |
| Up to 4 bits, 7 octaves | 12,745, 0.188 | 290 KB, 0.205 | 96.1% |

7.5 octaves is both smaller and more accurate than the first version, so large models use it. Deltas keep 15.5 octaves,
because they have no residual and a rare embedding row may share a block with a frequent one. Small models keep it too:
with 7.5 octaves a heavy-tailed vector of 5,000 values sent only 647 of its 4,096 allowed entries. These choices rest on
error and size; their effect on AUPRC was not measured separately.

Levels are evenly spaced float32 bit patterns. That is nearly logarithmic and needs no `log` or `exp`, whose results
differ between libraries.

## Selection
Exact top 750,000 of 50M Gaussian values:

| Method | ms |
|---|---|
| `np.argpartition` and a sort of the indices | 305 |
| One streaming pass; a radix select raises the threshold whenever 2k candidates are held | 68 |
| The same, starting from a threshold estimated on 16,384 samples | 20 |

The estimate cannot change the result: if it admits too few entries, the pass repeats without it. Ascending, constant
and log-normal inputs all encode faster than Gaussian ones (16 to 24 ms against 30).

The trainer's call evaluates decay × residual + parameters − base twice: once to select and to check for NaN, once to
store. One pass would read 600 MB less, but a NaN parameter would destroy the residual. The whole call takes 46 to 72 ms;
numpy takes 72 ms for that expression alone, with 200 MB temporaries. The two passes move 1.4 GB.

## A flaw in the first format
The first format only bounded `top`. The kernels derive fixed-point units from it, so a block that declared 2^32 and used
only its lowest levels would have had a measured norm of zero, and would have rounded the other updates' terms to zero in
an unclamped merge. A block is now valid only if `top` occurs in it. Validation therefore decodes the values too, and
still takes 0.35 ms per MB.

## Checking the fuzzer
378,000 generated and mutated payloads passed on each of the three sanitized builds. Four checks were then weakened in
turn. The fuzzer caught two at once (the block's size, and a vector load one byte too long). It missed the limit on
suffix width, because random mutation almost never leaves a consistent block with a prefix of 32 zeros; it now builds
such blocks. The fourth check, in the scalar decoder, proved redundant and was removed.

## The encoder's choices

The encoder takes the entries of largest magnitude; ties go to the lower index. If they exceed the byte limit, it drops
the smallest until they fit. Each block gets the `order` that gives the fewest bits, and the narrowest `width` whose
levels are at most half an octave apart, so a value is within 25% of the original. Magnitudes above 2^32 saturate. A NaN
or an infinity raises `InputError`.

| Payload | Bits per value | Omitted: entries below the block's largest by |
|---|---|---|
| Update, up to 4,096 parameters | 8 | 15.5 octaves |
| Update, up to 273,066 parameters | 3 to 6 | 15.5 octaves |
| Update, larger model | 3 to 5 | 7.5 octaves |
| Delta | 3 to 6; up to 16 if every entry fits the budget | 15.5 octaves |

A trainer's residual keeps what an update omits or rounds. Equal inputs give equal bytes on every CPU. Deltas are
verified by recomputation, so a change to the delta encoder or to the merge kernels needs a new rule version.

The vector `[0, 1, 0, 0, -0.5, 0, 0, 0, 0, 2]`, as the tensor `weight` of shape (2, 5), within 34 bytes:

```
01 ccef3ca0be7ce12b                  version, fingerprint
0000 0300 0200 41 000080 111111      block 0, 3 entries, 2 zeros, order 1, width 5, top 2.0, step
15 11 f003                           prefixes, suffixes, values
0300000000000000                     3 entries
```

## The native module

`volary.codec._native` is C11, compiled by `pip install`, and needs a little-endian machine. Only GCC on x86-64 has been tested. Built with
GCC 12 or later on x86-64 with glibc, it selects AVX-512, AVX2 or scalar code at run time; every other build is scalar.
The tests build each of the three with AddressSanitizer and UndefinedBehaviorSanitizer, and require equal results on
valid and corrupted payloads. For a longer run:

```sh
FUZZ_ROUND_COUNT=1500 .venv/bin/pytest tests/codec/test_builds.py --timeout 1500
```

`volary.fraud._native`, compiled with it, holds the reference model's embedding kernels and ReLU. No stored format
depends on its rounding.
