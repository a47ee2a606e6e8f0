# Metadata back end

## Problem

The ledger needs conditional writes at up to 1,000 keys/s, and reads the changes among up to 10,000 keys ten times a
second at every replica. A failed leader should cost about 2 s. The same interface must run on SQLite.

All figures: `python -m benchmarks.metadata`, etcd 3.4.23, 3 members with mutual TLS on loopback, 300-byte values, on a
shared 32-core AMD EPYC machine at a load average near 19. Each is one run.

## Client

The JSON gateway over aiohttp adds no dependency. In early prototypes each Python client lacked TLS, revision filters
or learner calls, or was synchronous.

## Batches

A batch is one etcd transaction with a nested transaction per element. Cores are at 1,000 keys/s, with polling.

| Option | Peak keys/s | Write p50, p99 (ms) | Cores, three etcd | Cores, Python |
|---|---|---|---|---|
| One request per key, 8 at once | 1,710 | 3.1, 49 | 4.3 | 0.49 |
| Nested, up to 32, 2 at once | 6,200 | 6.0, 13 | 3.3 | 0.40 |
| The same with `GOMAXPROCS=2` | 6,400 | 6.9, 27 | 2.8 | 0.40 |
| The same with `GOMAXPROCS=1` | 4,680 | 12, 239 | 1.7 | 0.33 |
| `GOMAXPROCS=2`, 1 at once | 3,370 | 9.1, 191 | 2.1 | 0.32 |
| `GOMAXPROCS=2`, 1 at once, at most every 10 ms | 2,760 | 18, 55 | 1.5 | 0.25 |

The cost is per request, not per key, and batches grow by themselves when the CPU is busy. etcd gets at most 4 threads,
which had the lowest p99.

## Reading changes

`min_mod_revision` scans the whole prefix: p50 7 ms at 1,200 keys and 21 ms at 10,000, which adds about 0.12 core per
member. A watch would avoid the scan, but 3.4.23 can repeat, reorder and drop events. The scan is linear and always right.

A barrier read is two requests: an empty write, then a local read. One request would run the scan in etcd's apply loop,
ahead of all later writes. If the barrier's revision is not above `after_revision`, the scan is skipped.

## Failover

etcd holds a request that it forwarded to a failed leader for 7 s. Seconds from the failure to the next write:

| Option | SIGKILL, median and max | SIGSTOP, median and max |
|---|---|---|
| 5 s timeout | 5.05, 5.06 | 5.05, 5.06 |
| 1 s timeout | 1.09, 2.13 | 2.10, 2.13 |
| 5 s timeout; abort when the status shows another leader (chosen) | 1.48, 1.91 | 1.45, 1.87 |
| The same at 80 ms round trips | 1.78, 1.85 | 1.51, 2.14 |

The first two rows have 5 trials per signal, the others 8. The 1 s timeout is about as fast, but would fail every
request on a disk or machine that needs more than 1 s. The status is polled every 0.2 s in any case.

## TLS

All roles have certificates from one authority, so etcd must tell replicas from trainers.

- Peer port: only replicas' certificates carry the name `replica.volary.invalid`, which `--peer-cert-allowed-hostname`
  requires.
- Client port: `--client-cert-allowed-hostname` was the plan. In etcd's source, the gateway connects to its own gRPC
  server with `InsecureSkipVerify`, and the name check then finds no verified chain and fails. The port instead trusts
  only the replica's own certificate, which is also stricter.

## Size

etcd compacts every 10 s. At 1,000 writes/s over 1,200 keys the database stayed at 8 MiB from 20 s on, and over 10,000
keys it reached 12 MiB in 30 s. Over 6 minutes at 2,400 writes/s (864,000 writes, load average 42), the database stayed
at 20 to 21 MiB, the directory at 203 to 204 MiB from the second minute on, and etcd's RSS between 140 and 215 MiB.

**Wrong guess:** that the quota applies to these writes. etcd computes a request's cost from top-level puts only: 250 MB
of nested puts passed a 4 MiB quota. The ledger's keys are bounded, so nothing depends on the quota.

**Failure:** defragmenting only when half of the file is free never cleared a `NOSPACE` alarm, because the reported size
in use stayed high while no write succeeded. Under an alarm the supervisor now defragments regardless.

## SQLite

One table, WAL mode, `synchronous=FULL`, one thread, and one fsync per batch. An index on the revision makes reading
changes proportional to their number. Both back ends pass `tests/store/test_metadata_contract.py`.
