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

## A new bank (`join`)

The bank starts 15 versions after a snapshot, the worst case. The target is 35 minutes. The deltas take 124 KB/s of the
239 KB/s that TCP carries, so each 1% of the link that is wasted adds 2% to the time. One run each:

| | Snapshot complete | Versions behind at the end of the run | Time to the head |
|---|---|---|---|
| First version | not recorded | 12 at 40 minutes | 43 minutes, extrapolated |
| Chunks looked up in the peers' caches | 15.0 minutes | 35 at 35 minutes | over 45 minutes, extrapolated |
| And compressed | 12.6 minutes | 31 at 35 minutes | over 45 minutes, extrapolated |
| And relays kept during a catch-up (current) | unchanged | no full-length run | **33 minutes, projected** |

The projection takes the third run at 1,008 s, 59 versions behind, and continues at the rate that the current code
reached over 180 s with all six trainers uploading: 0.144 versions/s against the head's 0.083.

### Where the bytes went

From a packet capture and a log of requests:

| Item | Share of the link |
|---|---|
| Packet headers | 4.4% |
| Six polls of 2.2 KB every 2 s (every 5 s above K = 128) | 2.6% |
| Acknowledgements of the uploads | about 2% |
| Duplicate TCP segments | under 0.2%; segments that the shaper drops do not use the link |
| The same object downloaded by several trainers | from nothing to over half, in episodes |

The minimum rate of a relay was unstable after all. Trainers that start a second apart reach different peers and
download the same objects, or one TCP flow stalls for a few seconds. Five trainers then drop that relay, their extra
flows push the other relays below the rate, and soon about 11 flows share the link. The lower rate that was meant to
prevent this applies only after a trainer has finished a slow download of its own.

| Change | Before | After |
|---|---|---|
| Look a chunk up in every peer's cache and running downloads first (about 90 s) | 16 downloads of 8 chunks, 23 relay timeouts | 19 of 19, none |
| Compress byte 3 of each value with zlib's Huffman coder | 1,048,576 bytes per chunk of normal values | 874,300; 3 ms at each end. Compressing all four byte planes gave the same size in 12 ms |
| During a catch-up, look deltas up too, and credit a relay's lead over the minimum rate (470 s) | 68 downloads of 56 deltas, 33 timeouts | 70 of 70, none |
| Prefer an older snapshot that the bank has begun | not measured | Trainers started 12 s apart across a new snapshot: 26 chunks, each once |

For the third row the trainers held version 0 and started 41 versions behind. Fixing chunks alone looked sufficient in
90 s runs and was not: the same episodes occurred among the deltas. The credit without the lookup did not help at the
start, where no relay has a lead. A lower minimum rate was rejected, because a trickling relay could then keep a bank
behind for good; with the credit, a relay's average must still reach the rate.

The first run of this benchmark reported 2 minutes. It had given the trainers the seed of version 0, so the SDK
correctly skipped the snapshot and fetched 31 deltas.
