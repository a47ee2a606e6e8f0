# The step on slices

## Problem
[Storage nodes](sharding.md) each hold a range of every update, so the step must run where the ranges are. Two nodes must
agree on every part of it, nodes come and go, and an auditor recomputes a version in one process. So the bytes may not
depend on which node holds what. The rule is also still changing, so it must stay one piece of sequential code.

Rule version 8 crosses coordinates in six places: the norms, the cosines, the references of the response test, the
spectrum of each matrix, the step's own norms, and the choice of the delta's entries.

## The program
| Option | Why not |
|---|---|
| A pipeline of named phases with messages, as first designed | Every change to the rule would change the network protocol, and the rule would exist twice |
| Exact integer partial results, which a node adds before it sends them | Two holders can be compared only if they hold the same slices. A failure regroups the slices |
| **Every participant runs the whole rule on its slices, with reductions in slice order** | Built |

A reduction is one partial result per slice and a function that combines them. The network sees only bytes and a call
number. A replica runs the rule with no slices, a node that takes a slice over replays the combined values, and one
process with all slices skips the serialization. Reductions that are submitted before the first result is read share a round trip.

The cost is that every node repeats the filter's arithmetic: 0.15 s at 2,000 updates. Rule version 7 and the baselines use
the same code with one slice, and their golden hashes did not change. Neither did those of rule version 8 on small layouts.

## Slices
A piece of a payload is made by copying blocks, so a slice is a set of blocks. There are 32 from 2^24 parameters on. With
three copies on 22 nodes, the fullest node then has 1.15 times the mean; 16 slices would give 1.37. A layout below 2^21
parameters has one slice: its updates are under 50 kB, and each slice costs a sketch.

The design dealt all blocks round-robin. That fails for matrices. A slice would hold 64 rows of every 2041 × 2041 matrix, and
its partial product with 64 vectors would be as large as its share of the matrix. So the blocks of weight matrices form 32
consecutive runs, which splits at most 31 matrices, and only the other blocks are dealt round-robin.

| Measured at 50M parameters | Largest piece over the mean |
|---|---|
| Uniform noise | 1.03 |
| The trained reference model, whose 18 matrix blocks hold 93% of the entries | 1.9 |

A node's 8 to 10 slices average this out only in part. A dense model whose largest entries gather in a few layers is
imbalanced in the same way, and was not measured. Cutting a block would need re-encoding.

Splitting a payload of 1.03 MB takes 1.3 ms, hashing its pieces 0.4 ms, validating them 0.8 ms and joining them 0.8 ms. The pieces have 527 more bytes.

**Identity.** Replacing `payload_hash` with a root would have made every check of a stored update depend on the layout.
The root is a further field of the header instead, which updates of release 0.7.0 simply lack. A flat list of 32 hashes has 1 kB,
and a node receives it once for all its pieces, so a Merkle path would save nothing.

## The six reductions
- **Cosines.** Sending sketches would make every node receive 48 MB. Each slice instead sketches its own coordinates, and sends
  its cosines with the 256 voters as 16-bit integers, with its norms. A slice's sketch has 2,048 columns, not 8,192 / 32,
  since the filter gives a small tensor in a single slice as much weight as the table.
- **References** are signs of the fixed sketch, with 8,192 columns over all slices. That adds 8 kB to a record. References of
  rule version 7 have other columns, so the response test skips one round after the upgrade.
- **Spectrum.** Flattening each slice's rows alone would need no exchange, but changes the rule: blocks do not end at rows,
  and a row fragment lies partly outside the top subspace, where it is amplified up to 30 times. Gathering the matrices
  would send 100 MB for a dense model. The subspace iteration needs only four products, each linear in the matrix, so
  the slices send partial products with 16-bit mantissas. Against a singular value decomposition, the tolerances of the unsliced test hold.
- **State tensors** were already merged in parts, and each slice now merges its own.
- **The step's norms** and its effective number of entries come from two sums per tensor, in one exchange.
- **The delta.** Dividing the byte budget among slices needs a model of the encoded size, which I expected to be wrong by a
  factor of two for tables, whose entries come in rows. Slices instead agree by histogram on the most entries that could fit, and send those with 16-bit values.
  The replica applies the unchanged budget search to all of them.

| Exchange, kB at 2,000 updates (measured) | From all 32 slices | To each node | Twelve 2041 × 2041 matrices |
|---|---|---|---|
| Statistics | 1,792 | 226 | 1,344 and 386 |
| Cosines | 35,526 | 2,104 | the same |
| New reference, at most four times a round | 1,030 | 36 | the same |
| Four products, only if a matrix spans slices | 2,830 | 595 | 26,352 and 12,152 |
| Norms | 1 | under 1 | the same |
| Histogram, and the factors of state tensors | 131 | under 1 | the same |
| Entries, and the delta of 1.5 MB | 1,539 to 8,170 | 1,492 | 8,172 and 1,489 |

The first three grow with the buffer: the cosines have 89 MB at 5,000 updates. The statistics also grow with the number of
tensors, by 16 bytes per update and tensor. **That is ten exchanges, and the aim was eight.** Gathering small matrices in one
exchange would give seven for the reference model, and save about 0.2 s per version at round trips of 60 ms. It would be a
second mechanism for the same job, so it was not built. Rule version 9 [has it](step-speed.md).

## Learning and robustness
Simulated with `benchmarks/sliced_learning.py`: 8.4M parameters, 16 slices, both matrices split, 24 trainers, K = 12, three
attackers, 150 s. Nothing was tuned on these runs. Each pair is sliced, then one slice.

| Attack | Final AUPRC, seed 1 | Seed 2 | Attackers' weight, seed 1 | Seed 2 |
|---|---|---|---|---|
| None | 77.79, 77.66 | 82.11, 82.14 | | |
| `sign_flip` | 76.77, 76.79 | 81.85, 81.83 | 0.07, 0.13 | 0.07, 0.08 |
| `alie` | 76.21, 76.29 | 81.40, 81.60 | 0.33, 0.33 | 0.33, 0.33 |

Honest weights are above 0.99 in all twelve. Updates that lie wholly in one slice have cosines with twice the standard error. No attack that uses this was tried.

## Speed
Real, on one core of a loaded AMD EPYC machine: 2,000 updates at 50M parameters, three alternating runs of
`benchmarks/step.py --held-slice-count 8`, in seconds. Release 0.7.0 runs rule version 7.

| Workload | 0.7.0 | All 32 slices | A node with 8 slices | A replica with none |
|---|---|---|---|---|
| `uniform`, 2.1 GB | 12.1 to 14.2 | 9.1 to 10.4 | 2.0 to 2.1 | 0.25 to 0.28 |
| `trained`, 0.84 GB | 7.5 to 7.8 | 6.6 to 6.7 | 2.0 to 2.1 | 0.14 |
| `dense`, 2.1 GB | 9.7 to 10.3 | 9.2 to 10.0 | 2.4 to 2.5 | 0.27 to 0.28 |

2,000 updates are 8 s of the goal's load, so a node needs a third of a core. With 5,000 updates and three threads, a node takes 2.8 s and a replica 0.6 s.
One process with all slices peaks 90 to 170 MB higher than 0.7.0 at 2,000 updates, since it holds 32 sketches of each.
At 480 updates, `dense` in one process is 3 to 10% slower than 0.7.0 in four alternating runs: 3.5 to 3.7 s against 3.2 to 3.6 s.
With one slice, steps of 24 and 100 small updates took 6.5 to 7.3 ms and 22 to 23 ms, and 6.2 to 6.6 ms and 23 ms before.

| Change, each by itself | ms per slice of 47M entries |
|---|---|
| A table's block is decoded for rare entries only if its largest mean plus the largest term exceeds the bound | 90 to about 0, unless attackers reach the bound |
| The block headers of 16 pieces are read in turn, which overlaps their cache misses | 17 to 2.7 |
| Prefetching a slice's next blocks in whole payloads: statistics, sketches | 100 to 54, 160 to 105 |
| The merge counts no contributors in a block where they cannot exceed the divisor | 64 to 51 |
| Aligned scratch memory, and vector loops without a remainder | Within the noise of 20% |
| Not kept: expanding dense blocks, so that a sketch adds vectors | 125 to 109 on `trained`, for 35 lines |

**The memory roofline was the wrong yardstick, and is still missed about 20 times.** An entry has 11 bits, so memory is idle.
Each pass decodes it, at about 2 cycles, and three scattered additions cost about 2 cycles each with their terms. That is the 4.5 ns
per entry that remain. I first suspected disabled speculative store bypass; it is enabled.

Statistics could be computed on arrival, which would take a fifth off a node's step. They would have to be stored with
each piece and trusted after a restart, for 0.1 s on four threads, so the step computes them.

## Faults
Real, with `scenarios/storage_faults.toml` on three cores: 4.2M parameters, six storage nodes, and every version recomputed in one
process. In two runs of about 1,700 updates, the longest commit gap was 4.2 s with up to two nodes and a replica down, and 7.6 s with all
six killed. The first run failed the history checker, which allowed a deferral only after a damaged disk. With three or more nodes down, every copy of a
slice can be unreachable, so the checker now allows one then too.
