# Acknowledgement latency over long round trips

## Problem

With 60 ms to banks and 30 ms between replicas, the p99 was 6 to 9 s at start-up and 2 to 3 s with two replicas down.

| Cause, found by reading the submit path | Change |
|---|---|
| An unmeasured uplink counted as slow, so every trainer answered the first request for partial work at once | It counts as fast, and answers are spread to 70 a second, over at most 16 s |
| An upload of over 0.5 s made a bank's trainers take turns, and round trips alone exceed that | The limit is 1.5 s |
| A first upload of 1.1 MB takes 2 round trips of handshakes and about 8 of slow start: about 1.1 s, against 0.38 s later | A dedicated connection is opened early and sent up to 496 KiB of padding, less on a slow link |
| Submits returned to a dead replica after its penalty, and waited 2.5 s | Only other calls return to it |
| 4 pushes per peer and 12 saves in flight are too few for 27 payloads a second at 0.2 to 0.4 s each | 12 pushes, an adaptive limit up to 32 MiB, and no pushes to unreachable peers |

The changes were not measured separately. Forwarding a payload while it arrives would save about 0.15 s, and was not built.
BBR keeps its window while idle; other algorithms need `tcp_slow_start_after_idle=0`, and were not measured.

## Measurements

`python -m benchmarks.store_load run DIR --parameter-count 50000000 --identity-count 600 --round-trip-ms 60 30`, on tmpfs
with 1,500-byte packets. A proxy would hide slow start, so the delay is a TUN device with segmentation offload.

| Options | Acknowledgement p99 in each 5 s | Acknowledged per second |
|---|---|---|
| `--rate 40`, from the first submit | 0.98, 0.76, 0.81, 0.59, 0.64 s | 39 |
| Then 85 offered | 2.8 to 4.0 s | 51, 71, 77, 95, 92 |
| `--rate 40 --kill-count 2`, from the failure | 4.3, 8.2, 7.9, 0.91, 0.87, 1.43 s | 40 |
| `--rate 85` without delay | 0.8 to 3.6 s | 83 |

These are the runs at a load average near 45 from other work. Every run at 75 or more had a p99 of 14 to 70 s and lost
throughput. 0.5.0 did too in both paired runs, and the delay processes need CPU time as well, but the two worst runs had
no pair, so a cause in the product is not excluded. The generator does not reproduce the SDK's burst at start-up.

## Two replicas die

A client found each dead replica by a stall timeout of 2.5 s or more, and a quarter of them then chose the other dead one.
A shorter timeout would also fire under overload. The kernel of a busy replica still acknowledges packets, so a call that
gets no TCP acknowledgement for 0.3 s now also starts at the next replica, and the first one with a response continues.

Five replicas ran on three idle 8-core machines and the generator on a fourth, with round trips of 30 and 60 ms, 50M
parameters and 40 updates/s. Two replicas were killed and their packets dropped, which left one on each machine.

| Design | Acknowledgement p99 in each 5 s from the failure |
|---|---|
| Stall timeouts | 3.6, 7.4, 7.5, 0.60 s |
| **The next replica after 0.3 s of silence**, four runs | 3.6, 1.2, 0.84, 0.70 s |
| | 3.9, 1.6, 0.84, 0.67 s |
| | 4.1, 1.1, 0.86, 0.95 s (the failure came just after the load began) |
| | 4.3, 6.2, 1.2, 0.90 s |

The target of 1 s is missed for 10 to 15 s. An upload that was under way still waits for its stall timeout, and a new
connection needs 1.1 s. In the last run nearly all acknowledgements stopped for 5 s, probably for an etcd election.
A paused process is not detected sooner, since its kernel acknowledges. One 8-core machine cannot run this measurement:
there the p99 was 3 to 13 s before the failure.
