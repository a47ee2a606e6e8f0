# Lookahead and staleness in the SDK

**Problem.** Trainers must work at version + lookahead × delta, with no further dense copy of the model.

The offset is loaded like a change of the global model, so it never counts as work. A large model gets two sparse
changes per version: the new delta times 1 + lookahead, and the old one times minus its lookahead. A checkpoint or
snapshot holds no delta, so the SDK downloads the head's; saving it would have added a file format for one download.

`python -m benchmarks.sdk_overhead --round-count 5` at 50M, medians of single runs:

| Design | Rebase | First call after a submit | Added memory, in models |
|---|---|---|---|
| 0.5.0, with the `mean` rule's smaller deltas | 0.08 s | None | 2.19 |
| One change per tensor, 64-bit indices | 0.35 s | 0.21 s | 2.68 |
| Changes of 4,096 entries, scaled in place | 0.13 s | 0.13 s | 2.39 |
| One native pass per tensor and delta | 0.07 s | 0.11 s | 2.38 |
| Also CRC-32C instead of BLAKE3 to detect work (chosen; three runs of 10 rounds) | 0.07 s | 0.08 s | 2.41 |

The machine was less loaded in the third run, which explains part of that gain: its unchanged submit was twice as fast.
With the submit and the background work, the last two changes cut the time per update from 0.52 to 0.35 s. Release
0.5.0 takes 0.22 s in alternating runs, and the target is 0.3 s.

**Staleness.** 0.5.0 moved too stale work to the residual, from which it was merged under a fresh base. `flush`, a
restart and a restored payload did the same. Work now keeps its base in the residual and is discarded beyond S. The
error feedback is discarded with it, since a large model holds both in one vector.
