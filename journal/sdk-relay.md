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

## Returning from a partition

`scenarios/returning_banks_congested.toml` gives a bank 25 kB/s, of which new deltas take half. After a 200 s partition,
release 0.5.0 did not fetch the 2.5 MB that it had missed within 320 s. A third bank fell behind without any partition.
Three loops fed each other: stalled requests opened new connections, slow relays were dropped so that their deltas were
fetched again, and polls took a quarter of the link. At 2 Mbit/s and a third of the delta budget, 0.5.0 was fine.

| Changes, cumulative | Missed deltas held after | Relays dropped as too slow, by about 400 s |
|---|---|---|
| 0.5.0 | over 320 s | 176 |
| Race a slow relay instead of dropping it; scale its grace with the stall timeout, which now persists between calls; sample the own rate from 16 KiB; poll every 10 s in a catch-up. Not measured separately | 180 and 188 s; the checker reported stalled trainers | 10 |
| No penalty for an outage that the trainer sees too; two TLS records of extra grace | 135 to 152 s | 0 |
| Space the polls whenever the download is two versions behind | 138 and 160 s | not counted |

The third row's cause was unexpected: during the partition every relay answers `unavailable`, so the bank came back with
penalties of minutes on its relays. The last row was meant to close the remaining gap of 6 to 10 versions. One bank of
two reached the head, after 469 s, which does not show a gain.

## Overhead during a catch-up

With those changes the scenario still failed `trainer_stalled` at its 600 s. A packet capture behind the token bucket and
a log of every request to the store gave these rates for a returning bank, in windows of 40 to 120 s:

| Use of the 25 kB/s link | kB/s | Change |
|---|---|---|
| Idle | 2 to 4 | Later deltas load while one stalls: two at a time, up to eight ahead |
| Hedged downloads that were cancelled | 2 to 3.5 in the first minute | The duration of a download counts towards the hedge delay from 16 KiB, not from 64 KiB |
| Deltas that two trainers downloaded | 2 in the first minute | None. It is the price of replacing an overdue relay |
| Packet headers and TCP acknowledgements | 1.5 | None |
| Manifests, 850 bytes for each trainer and version | 1.3 | Compressed to about 250 bytes |
| Head polls of 2.3 kB | 1.3, and 6 at the head | A poll omits the cached manifest and certificate: 1.0, and 3.6 at the head |
| Signed acknowledgements | 0.6 | None |
| Retransmitted bytes that arrived twice, and evaluation | under 0.2 | None |

The bank also opened a connection every 3 to 4 s. The wrong guess was that all of the loss was bytes: the largest lasting
item was an idle link. Single downloads took up to 38 s, probably after losses in the link's short queue, and only one
later delta could start meanwhile.

Each row gives both returning banks with seed 7104. Rates cover 10 to 290 s after the partition.

| Changes, cumulative | Received, kB/s | Deltas applied, kB/s | Missed deltas held after | Head reached after |
|---|---|---|---|---|
| None | 21.4 and 22.9 | 16.2 and 15.0 | 149 and 178 s | Not within 360 s |
| Prefetching, polls and manifests. Not measured separately | 24.8 and 24.6 | 19.7 and 19.3 | 138 s | 326 and 332 s |
| The hedge delay | 24.7 and 24.6 | 20.3 and 20.1 | 131 and 124 s | 307 and 296 s |

The last row's gain is within the spread between seeds: three others reached the head after 306 to 332 s. Sharing
manifests through the relay was not built, since it would save little more than compression and needs another untrusted
path. Even a link without overhead would need twice the transfer time to reach the moving head.

## A restart while behind

In `scenarios/withholding_relays.toml`, 0.5.0 committed nothing for 128 s, because the first `synchronize()` waited for
the head. It did so because the head was the only known bound on what the last process had loaded. The record now holds
that bound, written before a version is applied. In the steady state it shares the write that saves the head.

| Design | Longest commit gap |
|---|---|
| Save the bound only on routes of over 30 s at the roster's rate | 35 s with seed 0, but 93 s with seed 1: three deltas are a short route, and slow when the bank downloads them six times |
| Always save it, and let relays serve the deltas on their disks | 30 and 32 s with seeds 1 and 2 |

An old copy of the directory has too low a bound. If it is [recognized](bugs/old-state-directory-reads-lower-version.md), the
trainer waits for the head as before.

## Current routes and timeouts

Nothing of the model is downloaded before the first `synchronize()`. The SDK then takes the route with the fewest
bytes: deltas, or the chunks of a snapshot that it lacks plus later deltas. Parameters that already equal version 0
count as held. Chunks travel losslessly compressed. If 8 or more chunks are missing, the SDK also considers older
snapshots, up to half of the missing bytes in extra deltas, so an interrupted download continues after a newer snapshot
has appeared. On a terminal, a long download shows a progress bar. If the head takes over 5 s to download
after a restart and the store requests work, the trainer resumes at the version that it had and catches up while it trains.

- An object's hash selects the trainer that downloads it. The others verify the hash of what it serves.
- A chunk comes from any trainer that has cached it or is downloading it, and a trainer prefers the snapshot that
  another has begun. Trainers that start within a few minutes of each other therefore share one download.
- If a relay falls 6 s behind half of the roster's `downlink_bytes_per_second`, the next source starts beside it. The
  relay is skipped for a while if it then finishes second, is silent for 3 s, or serves wrong bytes.
- During a catch-up, which is a series of downloads of over 15 s at that rate, deltas are looked up like chunks,
  and a relay that loses to a [probe of the link](bugs/relay-at-minimum-rate.md) is skipped for 60 s.
- A relay serves only its own bank's trainers that are in the roster, and never an update.
- Large updates on a slow link take turns. A turn lasts at most 8 s, and a trainer waits at most 22 s for one,
  or 8 s while the store is starving.
- The cache holds a quarter of the model by default. A trainer that joins a bank later downloads its own snapshot;
  copy another trainer's `model` file into its state directory to avoid that.
