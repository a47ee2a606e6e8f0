# The speed of the step

## Problem
At full size the step took 1.6 s for 0.09 s of arithmetic, and a storage node used 1.3 of its 8 cores. Rule versions 7 and 8 must keep their bytes.
Rule version 8 must also keep its exchanges, since nodes of two releases compare their hashes during an upgrade.

## Method
`benchmarks/step.py --workloads reference` replays the exchanges of one step. It times a worker with 16 of 32 slices and a replica that combines, and adds them into the
critical path without transport. The buffer has 480 different updates of the reference model, 43 KB on average, and the delta 300 KB. Half of their entries lie in three blocks of two matrices.

Times are milliseconds on four virtual cores of an AMD EPYC, whose speed varied by a factor of 2.5 with other work. So only figures of one row compare.

## Result
Three alternating runs each, as the lowest and the highest median. They precede the last row of the next table.

| | Release 0.8.0 | Now |
|---|---|---|
| Critical path, four threads | 531 to 610 | 159 to 170 |
| The worker on one thread, side by side | 391, 557, 632 | 162, 272, 345 |
| 1M parameters, K = 400, one thread, side by side | 70, 181, 183 | 45, 108, 113 |
| That with four threads | 159 to 172 | 56 to 70 |
| 1M parameters, K = 24 | 31 to 36 | 16 to 21 |
| Critical path with updates of 1.03 MB: `uniform`; `dense` (two runs) | 878, 924; 1,455, 1,465 | 481, 563; 820, 961 |
| Those in one thread, side by side, best of two steps | 2,410 to 3,239; 2,983 to 5,494 | 2,221 to 2,892; 2,249 to 4,052 |
| Exchanges; MB into each replica | 10; 12.0 | 5; 6.3 |

On separate machines, with six exchanges still, a node computed for about 0.19 s of rounds that took 0.40 s.

## Each change
| Change | Measure | Before | After |
|---|---|---|---|
| Threads run only native kernels, split by cost across slices | Critical path with one thread; with four | 591; 641 | 258 to 329; 159 to 170 |
| Compact slices | Critical path; the worker's CPU time | 201 to 235; 436 to 496 | 159 to 170; 305 to 313 |
| Norms come from the sketch kernel, and the references' sums from an integer kernel | `einsum` in the worker | 35 | under 1 |
| Products with VNNI on aligned rows, and cosines in the same kernel | The worker | 64 | 32 |
| Headers are checked in the kernel | The worker's scan | 42 | 31 |
| Trimmed means sort integer keys, and fix the near ties by insertion | The filter at the replica | 33 | 8 |
| Cosines are added natively, from views of the message | Their combination | 17 | 7 |
| [Each pair once, as one byte](#cosines) | MB into a replica; to each node | 9.7; 0.56 | 4.1; 0.25 |
| Small split matrices are sent whole, with the norms | Exchanges | 10 | 6 |
| The state is encoded after the merge, so the new reference shares that exchange | Exchanges | 6 | 5 |
| The budget search only measures its trials, and the encoder writes three fields at once | The encoder, for the delta | 12.6 | 2.3 |
| No masked load at a block's end, and no copies of the batch's structure | All 32 slices, side by side | 514, 536 | 399, 378 |
| Step processes keep freed memory | System time of a step | 43 to 102 | 7 to 14 |
| The progress sketch is reduced to one product in the cache | Sketches and small products, 32 slices | 100 to 123 | 76 to 107 |

**Threads.** Four were no faster than one. Each slice ran about 20 short NumPy calls per phase, and every one handed the interpreter lock over. One slice also held 28% of the entries.
The caller now prepares all slices, and the threads only enter kernels.

**Compact slices.** Seven passes read all values, though the updates and the parent's delta reach 4% of the table. The scan marks each span of 16 values that has an entry,
and the step's vector holds only those spans. The optimizer's code is elementwise, so it did not change. A list of entries would be smaller, but would need a sort or a search per operation.
A block with many entries stays whole, so dense updates pay nothing.

**Memory.** A step process now holds up to 512 MiB between steps. Page faults in a virtual machine had cost some steps 300 ms.

## Cosines
The cosines with the voters took 78 ms at 1 Gbps. Their 16-bit values have 13 bits of entropy, so compression cannot help. Sending each pair and each list of norms once would leave 6.8 MB.

This is the only change to a result, and only of rule version 9 with several slices. Equal levels of 8 bits would be too coarse near 1, where a sketch's error vanishes and the copy rule
compares distances. So levels are 0.0127 apart, and above 0.82 a 14th of their distance from 1. The rounding error is then at most half the sketch's, and a sixth near 0.
Below -0.9 it exceeds the sketch's, but stays under 0.007, and no decision depends on a distance from -1.
The cosines 0, 1 and -1 stay exact.

Weights after three steps on the benchmark's buffer, in which every tenth update is replaced:

| Every tenth update | Their mean weight, 16 bits; 8 bits | The others' | Largest change of a weight: by rounding; by another seed |
|---|---|---|---|
| Honest | 0.823; 0.822 | 0.854; 0.854 | 0.06; 0.18 |
| Negated | 0; 0 | 0.857; 0.857 | 0.03; 0.17 |
| Copies with 30% noise | 0; 0 | 0.858; 0.858 | 0.03; 0.23 |
| Copies with 60% noise | 0.058; 0.057 | 0.859; 0.859 | 0.03; 0.14 |

## Not kept, or not built
| Option | Why |
|---|---|
| Expanding dense blocks, so that a sketch adds vectors | Built again, and removed again: 13 to 11 ms at 1M, and nothing at 50M, for 35 lines |
| Statistics on arrival | The scan is an eighth of the worker's time, or 5 ms on four threads |
| Merging the histogram with another exchange | It needs the factors of the norms before it, and the entries after it need its result |
| A matrix product of our own for split matrices | A quarter of `dense`, but only because OpenBLAS chose its AVX2 kernel on this processor |

**A slip:** the packed cosines at first also replaced those of one slice on storage nodes, so nodes of two releases would have disagreed. Comparing 260 random chains with release 0.8.0,
results and exchanges, found it. They are equal now.

**Wrong guess:** that the filter's K × K arithmetic, which every participant repeats, was a large part. It was 33 of 640 ms.

## What stands in the way
- **Serial Python is 23% of a worker's time,** and no function of it has over 2%. With eight threads it is most of the node's computation.
- **The kernels** decode each entry three times and scatter it four times. No line has over 6% of the time. One dense block is merged by one thread, in about 7 ms.
- **The cosines** still take 33 ms at 1 Gbps, and grow with the buffer.
- **Dense updates** are bound by those passes, at about 6 ns per entry, and large split matrices still take four exchanges.
