# Merging saved work once, and other ranks

## Problem

Saved work was merged twice from [two running copies](bugs/running-copies-merge-work-twice.md) of a state directory, and from
[two backups](bugs/two-backups-merge-saved-work-twice.md). Three mechanisms covered the other cases: a search for the numbers under which a copy could have
sent an update, a token with its inode and ctime, and a second token in `/dev/shm`.

## Decision

The store accepts one update per sequence number, so **saved work belongs to one number**. An update is never moved to a higher one. If the store reports the number
as used, the trainer drops the update and all unsent work. The residual's file names its number too, since a restore may bring back only that file.
Renumbering downwards stays, for a store that was restored from a backup.

| Option | Result |
|---|---|
| Renumber, and search for the copy's update | Three expected failures, and the ID that `submit()` returned could change |
| Send saved work as an update of its own at exit | Not built. It drops the residual, and needs a second outbox while one update is pending |
| **Drop on a used number** | All three cases pass. One unacknowledged update is lost after a restore, which promise 1 allows |

The tokens only decided whether a restarted trainer may resume below the head while the store requests work. They missed a reverted memory snapshot, and twice had bugs of
their own. The first replacement made every start wait for the head. That broke promise 5: a restarted slow trainer that the buffer needs had to
download all missed deltas first, at up to 6 s each at 2 Mbit/s.

## Resuming below the head

| Option | Verdict |
|---|---|
| Send saved work while the first call waits | Not built. A crash leaves none, and it fills only one buffer |
| Train on the saved version, and return None until the head has arrived | Not built. The examples compare the result with a number, and the test bed counts a lower base version as a decrease |
| Return the head's number for older weights | Not built. The number would be false |
| Tokens that prove a bound in the record to be current | Deleted. Each saved head created and deleted two files |
| **The bound itself in shared memory** | Built. One write of 48 bytes per version, with no fsync |

A backup or a reverted disk cannot lower a bound that is not on the disk, so no inode or ctime is needed. The mark and the record name the same random run ID, which
excludes a directory that has run elsewhere in between. A reverted memory snapshot does lower it. That is noticed by a later sequence number at the store, or by the step
of the wall clock against the monotonic one. It is missed if the trainer sent no update since and restarts before the clock is corrected. Only simulated clock steps were tested.

## The work state

Five methods changed seven attributes to decide what is discarded. `WorkState` is now one immutable value with pure transitions, and `BaseTrainer._discard_work` is the only
place that drops work, so every discard has a reason for the store's health. The seven abstract members became the `Connection` protocol. `SharedState` remains between the
background tasks, but the calls of the SDK no longer read it.

## DistributedDataParallel

A rank that runs no SDK code cannot receive a version, and rank 0 cannot see that the others have diverged. The previous check counted collective calls through three private
members of PyTorch, and [a barrier satisfied it](bugs/distributed-ranks-diverge.md).

| Option | Verdict |
|---|---|
| `TorchTrainer` finds out whether the other ranks opened one | Not built. Only a timeout tells a slow rank from a loop that broadcasts by hand |
| Hooks that are installed on import | Not built. They would hang every job in which one rank lacks the import |
| **`DistributedTrainer` on every rank** | Built. Rank 0 broadcasts each call's result over gloo, and the tensors after a write |

A `TorchTrainer` on rank 0 still works with the loop's own broadcast. A warning in place of the old check let the ranks diverge, so it now observes
PyTorch's `broadcast` and `send` operators through `torch.library`, and a training pass raises unless every written tensor was sent. A tensor is recognized by its address, or by its
first 16 values in a flat or pickled copy. That closes the three old gaps: a barrier, a trainer that is given `model.module`, and buffers. A count of bytes would accept a
broadcast batch, and a dispatch mode would have to stay active outside its block. FSDP is refused: gathering its shards
would make every rebase a collective operation on the whole model. Two gloo ranks are tested; NCCL is not.

## Memory of a closed trainer

RSS grew by a copy of the model for each `with` block, because ended tasks and their tracebacks form reference cycles. Closing now releases the vectors explicitly. With 20M
parameters (76 MiB), RSS grows by 16 MiB over 13 further blocks, and `gc.collect()` frees nothing more.
