# Who drives the rounds of a step

## Problem
At full size, seal to commit took 1.7 s for 0.1 to 0.6 s of arithmetic. A trace of one version on real processes showed what else was on its path:

- Each round crossed the replica's event loop about eight times, and an iteration of that loop takes up to 20 ms while members' requests are queued. 15 MB a version went through it and a pipe.
- The replica sent a round's combination only when its own step reached the next exchange. So its filter ran before that of the nodes, and not beside it.
- A node kept a finished session and its child process for 10 s, unless the same replicas signed the next version. Most steps thus started a new child, which imports for a second.
- After the seal, each node decoded and hashed 480 records, and the replica decoded the roster and the parent's record on its loop.

## Choice
| Option | Why not |
|---|---|
| The rounds in a thread of the replica | It shares the interpreter lock with the loop |
| A simple fast path in the child, and the replica's rounds after any irregularity | Two implementations of the vote |
| **All rounds in a child process with its own connections** | Built |

The child gets the nodes' states and what they hold, and asks the replica only for copies of slices and for packed blobs. The wire format is unchanged.
