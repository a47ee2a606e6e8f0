# Who drives the rounds of a step

## Problem
At full size, seal to commit took 1.9 s. A trace of one version on real processes showed what besides arithmetic was on its path:

- Each round crossed the replica's event loop about eight times, and an iteration of that loop took up to 20 ms while members' requests were queued. Over 10 MB a version went through it and a pipe.
- The replica sent a round's combination only when its own step reached the next exchange. So its filter ran before that of the nodes, and not beside it.
- A node kept a finished session and its child process for 10 s, unless the same replicas signed the next version. Many steps thus started a new child, which imports for a second.
- After the seal, each node decoded and hashed 480 records, and the replica decoded the roster and the parent's record on its loop.

## Choice
| Option | Why not |
|---|---|
| The rounds in a thread of the replica | It shares the interpreter lock with the loop |
| A simple fast path in the child, and the replica's rounds after any irregularity | Two implementations of the vote |
| **All rounds in a child process with its own connections** | Built |

The child gets the nodes' states and what they hold, and asks the replica only for copies of slices and for packed blobs. It costs a process per replica.
Most tests run it in their own event loop, where their patches reach it. Three replicas and two nodes of release 0.8.0 committed 11 versions beside two new ones of each, without a warning.

## Gains
Real processes on five cores of a busy machine. One buffer is filled, and the store is then quiet until its delta is read. A busy loop is emulated by a sleep of 10 ms in each iteration.

| Change | Measure | Before | After |
|---|---|---|---|
| The driver, in one commit with the next row, the reuse of children and the check of the buffer beside the step | Seal to commit with busy loops, 1M parameters, K = 48; three alternating runs, s | 1.66, 2.70, 1.84 | 0.78, 1.03, 0.48 |
| A node's next child reads and verifies each record on arrival | Its first round at 50M and K = 480; seven alternating versions each, median and range, s | 0.18 (0.13 to 0.23) | 0.11 (0.10 to 0.31) |
| A combination is sent at once, except the last | The replica's time outside the rounds in the same run, s | 0.17 | 0.14 |
| Outputs come with the votes only if their spare copies take less than a round trip | Bytes into each replica for outputs below 96 kB, counted | Three copies | One |
| A commit frees a node's child, and two are kept ready | Not measured by itself. Starting one takes about 1 s of a core | | |
| Gateways fetch a new delta at once, and their polls are woken first; nodes use eight threads | Not measured by itself | | |

The preloaded records are copies. A mapping could change after its verification, and equal damage at two nodes would then agree.

All changes of the release together, the step's own included: at full size on separate machines, seal to commit fell from 1.9 s (1.2 to 4.1) to 0.61 s (0.44 to 1.07), one run each.
With 80 updates of 1.1 MB, four nodes and round trips of 60 ms, it fell from 3.9, 2.9 and 3.8 s in release 0.8.0 to 1.6, 2.1 and 2.2 s.

## Two nodes fail
With 5,000 trainers and 1.1 MB updates, the two steps after the failure took 18 and 16 s. Their logs showed two needless loads on the links that the step waited for:

- A slice's lag counted from its first vote. Once its second worker had copied for 6 s, the slice was late at once, and a third worker copied it again from the same source. The timer now restarts after a copy.
- A slow node had been bypassed by many uploads. It copied all seven of its slices in 9.5 s, although two lacked another holder. It now copies only those.

Both are tested in virtual time, and their gain on separate machines is not measured. The copy of 70 MB per scarce slice remains.

## What failed, or was not built
| Attempt | Result |
|---|---|
| A commit deletes the session | A slow replica then found the outputs gone, and excluded healthy nodes. The outputs now stay for 10 s |
| Larger thresholds for `malloc` in the children | A warm step has under 800 page faults with or without them |
| Nodes keep the roster and fetch the parent's delta themselves | Not built. The context has about 0.4 MB, so it would save some 13 ms |
| The next seal in the commit's transaction | Not built. The watch brings a commit within milliseconds, and a seal takes 10 to 30 ms |
| Continue on one holder's outputs while a second copies | Not built. It saves at most the remaining rounds, and the rule would read unconfirmed bytes |
| Fewer or slower snapshots | Not built. At full size, versions 16 to 20 took 0.47 to 0.74 s, like the others |

## What stands in the way
Of the 0.61 s, the six rounds take 0.38 s, of which the median node computes 0.21 s. The rest of a round is the wait for the second holder and the transfer, which starts only when
a node has finished all its slices. The replica's own computation takes about 0.1 s, and the seal, the certificate and the commit 0.11 s.
