# Sharing a bank's link

## Problem

Six trainers that each follow the chain need 750 KB/s on a 250 KB/s link, and the trainer that downloads for the
others may be dead or dishonest.

All figures: `python -m benchmarks.sdk_slow_bank MODE`. Six SDK processes, 50M parameters, one 2 Mbps link shaped by
tc, one replica, random updates, a 1.49 MB delta every 12 s, on a shared AMD EPYC machine. All six submit at the same
moment every 55 s, which is the worst case for the uplink.

## Each mechanism's gain (`steady`, 25 versions)

| | Commit to applied, p99 | Bytes received | Submit to acknowledgement, median | The same, maximum |
|---|---|---|---|---|
| Relay and upload lease, 3 runs | 11.3, 11.8, 12.0 s | 42 to 43 MB | 15.0, 17.7, 15.5 s | 30.5, 31.0, 32.0 s |
| `--no-lease`, 3 runs | 15.9, 10.3, 11.1 s | 41 to 42 MB | 24.0, 24.2, 24.6 s | 34.1, 29.2, 30.3 s |
| `--no-relay`, 1 run | 211 s and growing; 8 of 25 versions applied | 72 MB | 27.8 s | 32.7 s |

The lease takes a third off the median upload and nothing off the last one. The expectation that it would also shorten
the commit gap was wrong: with exactly these six as the K trainers and 15-minute periods (`starve`, 10 gaps), the
longest gap was 39.9 s with and without it. It stays because earlier updates land in an earlier version.

## Design

- The object's hash ranks the trainers, so load and cache are spread, and there is no election. A relay fetches only
  from the store, so requests cannot loop.
- A relay does not stream. It answers within 1 s with the verified object or with its byte count. Streaming would save
  one transfer on the local network, and would forward unverified bytes.
- A slow link and a trickling relay look the same, so a relay must keep half of the roster's downlink rate, after 6 s
  of grace. A fixed rate would be unstable: under congestion all trainers would drop their relays and multiply the
  traffic. The required rate therefore falls to half of the trainer's own last direct download.
- A relay that fails at once, as a closed port does, gets no penalty. Trying it again costs nothing, and it is used as
  soon as it restarts.

## A new bank (`join`, 1 run)

The bank started 15 versions after a snapshot, the worst case. Its trainers began to train and submit after 21 minutes,
when they were S/2 versions behind, and none of their 123 updates was refused. They had **not** reached the head when
the run ended at 40 minutes: they were 12 versions behind, which extrapolates to about 43 minutes.

The estimate had been 30 minutes, from 222 MB at the 125 KB/s that the deltas leave free. The link was saturated
(245 KB/s), but only 85% of that was model data. The rest includes packet headers, acknowledgements of the uploads and
polls, and was not broken down. Since the deltas take a fixed share, 15% of the link is 30% of the spare rate. Not
tried: compressing snapshot chunks, and a lower `downlink_bytes_per_second` while a bank joins.

The first run of this benchmark reported 2 minutes. It had given the trainers the seed of version 0, so the SDK
correctly skipped the snapshot and fetched 31 deltas.
