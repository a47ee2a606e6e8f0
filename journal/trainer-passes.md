# The trainer's passes over a large model

## Problem

At 50M parameters a submit took 0.13 to 0.16 s at full size, and with the loads around it 80% of a trainer's CPU time. An update has about 30,000 entries,
but a period made about 20 passes over 200 MB: checks for NaN, the sum, the selection, the load, the decay, and five checksums that tell whether work has begun.
A pass takes 10 to 25 ms on a busy machine, so the limit for a model that reports nothing is three reads: the parameters, `residual - base` and the version.

## Changes

Milliseconds of CPU time on one core of a busy machine, for a table of 1,785,000 rows of 28, deltas of 0.3 MB and 500 trained rows. Each cell is the median of six periods.
The payloads and the parameters have the same bytes in all rows of the table, which `tests/trainer/test_sparse_work.py` checks.

| Design | Until the update is queued | Whole submit | Lookahead after it | Next version, before work | Next version, with work |
|---|---|---|---|---|---|
| Release 0.8.0, three runs | 80, 111, 114 | 181, 255, 248 | 61, 73, 68 | 69, 87, 70 | 9, 13, 10 |
| One read-only scan finds the changed entries; checksums follow sparse changes | 77, 88, 81 | 87, 116, 107 | 25, 29, 29 | 24, 37, 29 | 5, 12, 12 |
| **The reference model also marks the rows that it writes** | 25, 28 | 36, 45 | 7, 6 | 11, 9 | 12, 9 |
| Dense work, which keeps the dense passes: before; fused | 127; 103 | 237; 176 | 66; 22 | 69; 24 | 9; 10 |
| 1M parameters, with a copy of the base: before; fused | 2.6; 2.7 | 4.2; 4.0 | 6.9; 3.7 | 9.0; 3.9 | 7.8; 3.5 |

- The checksum is a sum of one term per entry, in 64 bits. A rebase returns its change, and a load computes it in the same pass. One changed entry is always detected.
- A row that training writes without marking it is not lost. It stays in the parameters as work until the next dense pass, and the test bed's hash of the parameters would report it.
- A filter, a custom encoder and state tensors need the dense update, so PyTorch models and guarded arrays get only the fused passes and the checksums.

**Wrong guess:** that the scan alone would reach 0.03 s. Its three reads take 55 ms on one core, because the memory's bandwidth is the limit.

**Not built:** a dense scratch vector that is zero between submits. It would give every adapter the sparse path, but adds a model to the memory of dense work.

## The test bed's own work

Its trainers still hash all parameters after each submit, with the same hash, but no longer hold the model's lock meanwhile.
Its attackers spent a fifth of their CPU time in `nan_to_num`, which now runs only if a value is not finite. `sign_flip` maps each entry by itself, so it now also receives the sparse update, with the same payloads.
Its encoding took 2 s at full size, which would have kept it out of most buffers of 1.2 s. The exact load after its outcome is sparse too, as it is for any `flush()`.
