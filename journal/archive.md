# Checkpoints and archived segments

## The problem

In release 0.7.0 every replica kept every manifest and record in its blob directory, indexed every update ID in one SQLite table, and
fetched all of it before it served. An audit read the chain from version 0. On synthetic chains of up to 24,000 versions with 480 updates each,
a version cost 117 kB of disk, 5.4 ms of a rejoin and 13 ms of an audit. That extrapolated to 309 GB, 4 hours and 10 hours a year at 40 updates/s.

The target is 250 updates/s for five years: 39 billion outcomes in 20 million versions of K = 2,000 updates. A replica must rejoin and vote in 10 minutes,
restart in 30 s, and be audited in 5 minutes. No format can reach that by itself, since the update IDs alone are 1.3 TB, or 2.8 hours of a 1 Gbps link.
So the work had to leave the path to a vote.

## Bytes per outcome

These are 32 consecutive records of the real step (rule version 8, 5,000 trainers, 2,000 updates each, random IDs, synthetic updates that all merged with weight 1).

| Encoding | Bytes per outcome | Five years |
|---|---|---|
| As stored by 0.7.0. The rule's state is 85 of them, and the index adds about 17 | 193 | 7.6 TB |
| zlib, each record by itself | 91 | |
| Zstandard, each record by itself | 86 | |
| Zstandard, 32 records in one frame with an 8 MiB window | 61 | |
| The same with the outcomes in columns: binary IDs, floats split by byte (**chosen**) | 54 | 2.1 TB |
| The same at level 3, 9 and 15 instead of 6 | 56, 53, 53 | |
| The chosen one without the rule's state | 41 | 1.6 TB |

The lookup index adds 8 bytes, which makes 62 bytes and 2.4 TB. With every weight and penalty random, as in the benchmark, it is 76 bytes and 3.0 TB.
Encoding takes 2.9 µs per outcome and decoding 0.6 µs.

The first plan was to drop the rule's state once its payloads expire, since it looked like the largest part. But a version changes only the rows of its own trainers,
so a window that spans several records removes most of it without loss. Dropping the rest would save 20%, and would break the record's hash: an old record could no longer be verified
against its manifest, and a rollback to an old pin needs the state. Segments are therefore lossless, and no manifest, record or client had to change.

## What names a segment

A segment is named by the hash of its last manifest, which already covers everything in it, and not by the hash of its file. So two replicas with different versions of Zstandard
agree on the name, and each part of 32 versions can be verified by itself, fetched from a different peer, and combined from copies that are damaged in different places.
Every replica cuts the same segments, 1,024 existing versions each, so no protocol has to agree on boundaries, and an epoch's gap needs no special case.

The checkpoint is a quorum's statement on the hash of the list of segments. The chain alone would let a new replica verify segments from the newest backwards, but it could then not verify
a peer's answer about an old version until it had fetched everything after it. A signer must hold the new segments, so the same statement proves their durability.
It is stored beside the list and not in etcd, so the ledger's transactions did not change. It is signed again after a change of the replicas or of the epoch, since a new replica accepts only the current quorum.

**Invariant:** a replica deletes a hot manifest or record only after a quorum has signed a checkpoint that covers it, and its own segment with it is durable.
Archiving thus never lowers the number of copies. Each step derives its work from the files. A test copies the disk before each rename, deletion and index write, and starts an embedded store from every copy.

## Finding an outcome from its ID

| Option | At five years | |
|---|---|---|
| An index or a Bloom filter in each segment only | 19,000 files to read per lookup, or 49 GB of filters in memory | Computed, not built |
| The SQLite table, moved to the archive | 670 GB, with 250 random writes a second on slow storage | Computed, not built |
| A version inside the ID | The trainer signs the ID before the version exists, and released IDs have none | |
| Sorted runs, merged eight at a time (**chosen**) | 315 GB, written sequentially five times. At most 32 runs, three reads each, and nothing in memory | |

A run keeps 42 bits of each name, so one lookup in a hundred reads a block in vain at five years. The hashes of manifests and records are in the same index, so `GET /v1/blobs/chain/HASH` still works.

A peer can prove that an outcome exists, by the record's hash, but not that none does. A replica with an incomplete archive therefore signs `unknown` only above the `min_version` of the request.
Without that parameter, a trainer whose update was refused would have waited for hours whenever the majority included a replica that was still fetching, since it asks for the outcome before it believes a refusal.

## The audit

The position is the auditor's own file, because a checkpoint of the replicas is no evidence against them. It lags the head by at least 1,024 versions, so a duplicate outcome across two audits is
still found unless the two are further apart than that. Such an update is stale, so it can only be rejected again. Findings and unsettled acknowledgements are carried along, or a lost update would be reported once and then forgotten.

Duplicates are now found by one sort instead of a B-tree insert per outcome, and archived records arrive in their compressed blocks.

## Results

Real processes: three replicas with links of 1 Gbps and the auditor, all on two cores that other programs also used, so wall times are pessimistic and CPU time is given in brackets.
The two younger stores have 3,071 versions of 40 updates after versions of one update. Each of their figures is a single run. The replicas also kept looking for the payloads of the synthetic
updates in these runs, which the benchmark has since stopped.

| Versions | Release | Restart | Rejoin until it votes | Hot disk | Memory | Full audit | Routine audit |
|---|---|---|---|---|---|---|---|
| 13,311 | 0.7.0 | 5.7 s (2.7) | 17.0 s (5.5) | 92 MB | 122 MB | 36 s (11.1) | the same |
| 13,311 | the same store after a rolling upgrade | 3.7 s (1.7) | 5.4 s (3.0) | 36 MB | 160 MB | 15 s (4.4) | 5.5 s (2.3) |
| 23,551 | this | 3.0 s (1.7) | 4.4 s (2.6) | 36 MB | 131 MB | 19 s (6.0) | 4.5 s (2.0) |
| 19.9 million, with 2,000 updates per hot version | this | 5.3 to 5.8 s (3.2) | 68 to 69 s (56) | 1.1 GB | 355 to 380 MB | not run | 41 s (18) |

The last row's archive is empty files, apart from one full segment, and its hot versions have 50 times as many updates, so it shows that a five-year catalog costs little, and not that the first rows are equal to it.
Lookups in runs of real size on slow storage were not measured, nor was the effect of archiving on acknowledgements under load. Release 0.7.0 was measured at one age here, and its slopes are those above.
Archiving the upgraded store's 12 segments took 108 s, with one call of a thread per record. A block's records are now read in one call, which was not timed again.

A routine audit's cost follows the outcomes since the last one: a day at the target rate is 3 minutes of the auditor's CPU time, and 7 minutes at this machine's pace, which misses the 5.
Without the network, 150 synthetic versions of 2,000 outcomes take 3.3 µs of CPU time per outcome, or 72 s for a day: 0.4 µs to unpack and hash, 0.2 to decode,
1.6 for the checks and the insert into SQLite, and 1.1 for its sort. So the checks are under half of the auditor's 8 µs, and were left unchanged.

## What failed

- The archiver first trusted the index up to the verified head's *number*. A replica that wrote a fork to the ledger could have had it archived and signed. It now needs the verified hash.
- A real store of release 0.7.0 with 2,105 versions archived nothing after its upgrade, although every test passed: it was idle, and only signing verified the head. With that fixed, the store's manifests, every third record with an outcome,
  and a pin were unchanged, and a rollback to the archived pin, an incremental backup and its audit worked.
- With 19,456 unreadable segments, the scrub marked all of them within minutes, and each finding recomputed the status of the whole catalog, which took half a core. An outage of the volume would have done the same,
  and would also have deleted the largest runs. The scrub now pauses after a finding, and a run that is readable again is reused.

## A second look

These runs used real processes with segments of 6 versions, so that they cross the threshold every few seconds. Each is a single run.

| Run | Result |
|---|---|
| 8 trainers, 596 versions. Replicas killed, paused, wiped, reverted and full; a rollback; trainers absent for over 200 versions | Promises 1 to 3 held, and the longest commit gap was 7.7 s. The auditor could not recompute 10 versions, whose payloads the run kept for only 4 versions |
| 4 storage nodes, 4.2M parameters, 172 versions. A replica wiped, one reverted, one's archive deleted; a rollback | Promises 1, 2, 3 and 5 held |
| Stores written by releases 0.5.0 and 0.7.0, under load. Archives deleted, corrupted and swapped; a rollback to an archived pin, export, incremental backups, a restore, audits | Every outcome and the pinned model were unchanged |

**A replayed update could get a second outcome.** A signer searched the archive for an update that the step does not read for one second only, since the base version in its inbox entry could be false.

| Option | |
|---|---|
| Refuse entries whose base version is archived | A faulty replica states a recent one |
| Always search the whole archive | One stale update stops commits for as long as a needed signer fetches its archive |
| Read the header from the payload | A destroyed payload has none, and storage nodes add a round trip |
| Put the header into the inbox entry (**chosen**) | The ID then proves the base version, and an outcome is always later than that. It adds about 200 bytes per entry; the effect on throughput was not measured. An entry without a valid header needs a complete search |

Reading the code found four more ways to lose a copy. Hot files were deleted on the strength of a directory listing, without reading the segment back. An incremental backup linked its predecessor's damaged segments,
so damage outlived the replica's repair; it now reads them, which makes it linear in the archive's size. A restore kept a damaged file in `archive_directory`. And replicas could share that directory, so one file counted as a majority.

## What still grows

The catalog takes about 150 bytes on disk per segment, and is rewritten at each checkpoint. Rosters stay hot. A backup reads every segment, and a restore and a full audit read every record.
Fetching the archive, which `ready` waits for, is linear too. Packs remain for the hot versions, since a rejoin writes one file per page, and they are how a store of release 0.7.0 opens unchanged.
