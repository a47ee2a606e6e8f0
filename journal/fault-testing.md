# Fault testing

## Problem

The store's unit tests run in one process and were written with the store. The promises need a check from outside, by
someone who did not write it, that fails when the system is wrong. The first checker covered the chain and the
acknowledgements under SIGKILL only. It could not see a wrong version, wrong parameters at a reader, or an answer that
the SDK's failover had hidden.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Partitions | A proxy per pair; netem; `ip rule ... blackhole` in the launcher's router namespace | Rules. They drop silently, select by direction and port, and need no change of URLs. The test kernel has no netem, so 80 ms round trips were tested on separate machines |
| Lost acknowledgement | A hook in the replica; dropping its packets to trainers | Dropping. Requests on pooled connections still arrive. The replica's log proves that it saved 1 to 10 updates per fault |
| Full disk | RLIMIT_FSIZE; a loop device; tmpfs | A tmpfs that is shrunk and kept full: real ENOSPC for etcd, SQLite and blobs, with no privilege beyond a user namespace. Only the replicas that will be filled get one, so the others pay for fsync |
| Clock skew | Time namespaces; libfaketime; replacing `time.time` | Replacing. Time namespaces do not offset the wall clock, and libfaketime would be a dependency that etcd bypasses. TLS validity under skew is therefore untested |
| Mid-step | Sleeping; a hook; observing | A step takes 40 ms, so a timed kill misses it. The step process is stopped when it has an event loop, and the aggregator runs in a wrapper that stops itself |
| Undetected rollback | A device-mapper snapshot; a copy plus `volary etcd trust` | The copy. It looks to the start gate like a block-level rollback |
| No wrong version | `volary audit` at the end; recomputing during the run | During the run, since payloads expire. Every version is recomputed |
| Replica answers | Through `StoreClient`; one raw client per replica | Raw. The SDK discards a lower head and retries elsewhere, which is right for users and hides the violation |

Each fault must observe its own effect. That caught two faults that had none: corrupting a checkpoint that the SDK had
not written yet, and dropping connections that all stayed idle (5 times). The second now also
drops new connections until one is used.

## What it found

| Finding | Evidence | Fix, and its own effect |
|---|---|---|
| Killing the step process in a step ended the whole replica | The first run, at 36 s. Under uvloop, `communicate(b"")` raises RuntimeError on a closed pipe | Close the pipe and wait. The fault now adds 0.2 s |
| Promise 5 broke after a crash on 2 Mbit/s | 69 s without a commit: the trainers downloaded up to 120 s of deltas again before their first submit | Deltas that took over 0.5 s stay on disk until the next checkpoint: 69 s to 23 s. Rejected: a checkpoint per delta (200 MB every 12 s), and training on the old checkpoint (the loop would see a lower version) |
| A relay that never grants the upload lease cost 22 s per update | Six trainers, 1 MB updates, 3 gaps each. Honest relay: 40 s. Lying relay: 57 to 58 s | Wait 8 s while the store starves: 43 to 48 s with the lying relay, 39 to 42 s with an honest one |
| A replica behind an outbound firewall stayed in the step ranking | etcd works over inbound connections, so it reported `ready`, and every fifth version waited 3 s. Added gap: 2.7 s, and 4.8 s on 2 cores | It reports `no_quorum` when it cannot call a majority. The worst added gap did not fall (2.6 and 2.9 s), since detection takes 1.5 s; the change only stops the delay from recurring, which was not measured |
| A replica's memory grew in the soak | 184, 222, 242, 253, 261, 281 MB per 5 minutes | See below |

No run of the unchanged system showed a safety violation.

### Memory

A sampler in the replica showed more `SSLProtocol` objects than descriptors (274 against about 200), and a heap of 124
MB with 86 MB in use. Each connection has a 256 KiB buffer. The table of callers kept closed transports until it had
doubled, and glibc raises its mmap threshold after the first free, so the buffers came from a heap that never shrank.

| Change | Resident memory |
|---|---|
| None | 148 MB after 4 minutes, 281 MB after 30 |
| `MALLOC_MMAP_THRESHOLD_=131072` | 117 MB after 4 minutes. Not adopted: every 1 MB payload would be mapped and faulted in anew, on the critical path |
| Prune closed transports at 6% growth, and `malloc_trim` every 30 s (adopted) | 157, 174, 180, 184, 190, 191 MB per 5 minutes |
| The same, and `gc.collect` every 30 s | 180 MB against 182 MB after 19 minutes. Not adopted |

The two adopted changes were not measured separately. The number of Python allocations is flat after 6 minutes, so the
remaining rise is probably heap fragmentation. Both later soaks ran with the sampler, the first without.

## Wrong guesses and a miss of the checker

- The checker missed one of two runs without the start gate. Two replicas formed a quorum without the newest writes, and
  clients halted it. The third replica then returned, and its log won, so no update was lost in the end. The SDK retries
  `halted` silently, so the history showed only a 24 s gap. The per-replica clients now record that refusal, and 4 of 4
  further runs were reported.
- "Acknowledge before replication" needs the trainers' disks wiped too. Otherwise they upload the lost payload again.
- "Commit without the compare" cannot fork two racing replicas, since they compute the same bytes. It does harm only
  when a paused step writes an old head, so that case pauses the step process.
- Acknowledgement p99 for a paused replica first read 13 s. It counted trainers whose own bank was partitioned.
- Three runs on one 8-core machine reached 22 to 32 updates/s. They passed, but the figures are from one run per
  machine.
- With all six relays of a 2 Mbit/s bank withholding, and the trainers then restarted while several versions behind,
  nothing committed for 159 s: the first `synchronize()` waits for the head, and the bank downloaded each delta six
  times. Those trainers are not honest, so this is outside the promise. sdk-relay.md has the later fix.

## A fault that had no effect

In `--scheduled-seeds 0 --random-seeds 101 102 103 104` at f151f24 there was no violation, but the run failed: one
`lost_acknowledgement` never took effect. Earlier faults had left that replica with five trainers. Each attempt began
right after an acknowledgement, when that trainer was pending and could not submit. Attempts now start after a random
delay; the attempt count, the interval and the success condition are unchanged. The same seeds pass at 04b3ab0 with 219
faults and a longest commit gap of 5.0 s. The window that an attempt must hit is still short at a replica with one
trainer, so this error can recur. It cannot cause a false pass.
