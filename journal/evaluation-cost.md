# What an evaluation costs a trainer

## Problem

At 50M parameters, evaluation doubled a trainer's CPU time and added 0.8 GB. All trainers score the same version, so they paid at the same moment.
Scoring was a small part. Each evaluation copied the due version and the parameters, and loaded 200 MB about 20 times, since the trigger searches alternate between two versions.
Each new reference was written with an fsync, in the training loop's thread. In the stand-in, 1,000 trainers also saved every new best version, and the store's acknowledgements stalled on the shared disk.

## Changes

Eight evaluations, 12 versions apart, through the real reporter on one core of a busy machine. All rows report the same AUPRCs and trigger losses.

| Design | CPU per evaluation | Added memory | Written, with 9 MB of deltas |
|---|---|---|---|
| Release 0.8.0, three runs | 1,356, 1,630, 1,330 ms | 192 MB, and the files' pages | 2,107 MB |
| A version is an undo log over the trainer's own copy, and a reference is a name in the history. This is what the SDK gets | 842 ms | 197 MB | 9 MB |
| The reference model scores a version by reading its rows, so its parameters are neither copied nor loaded | 178, 216 ms | 20 MB | 9 MB |
| **The search for suspect rows skips chunks below its cutoff, and finds the longest rows only when the defence uses them** | 96, 99 ms | 8 MB | 9 MB |
| 1M parameters, which have no history: before; after the first three | 57; 40 ms | 7 MB | 38 MB |

- An undo log saves a cache line before its first change. Above a quarter of the model it becomes a copy, which a reference then writes to a temporary file. Dense deltas therefore cost what they did, less the fsync.
- A reference's files in the history are fsynced in the background before its name is written, and retention keeps them.
- Without a history, a best version is saved once it has stayed the best for two reports, and at a clean exit. After a crash, a newer one is downloaded if the store asks for it.
- All trainers scored, reported and saved at the same moment. In a large roster each now waits a random time, which costs an alarm up to 5 s.

**Not built:** mapping the files into memory. A truncated or unreadable file would then end the process with SIGBUS instead of dropping the version.

## What remains

Most of the 97 ms is one pass over the table for the rows that changed most. A score function that reads the caller's parameters still needs their copy and the loads.
