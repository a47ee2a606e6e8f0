# Quorum certificates: no single replica is trusted

## Problem
Member banks host the replicas, and in 0.7.0 a client believed whichever one answered. Five scripts, each with one
replica's key, showed the result. That replica made `export` and trainers accept arbitrary parameters, also under a
pin's true hash, since no manifest names a snapshot. It had updates merged in other trainers' names, reported `merged`
for an update that it had dropped, and halted the store with a head of version 10^9.

## Choice
One mechanism: a typed statement, one peer endpoint that signs what the replica's own state confirms, one certificate
type and one verifier. `Quorum` is a value, a set of signers and a threshold, so a storage shard can have its own.

| Question | Options | Choice and reason |
|---|---|---|
| Certificate type | A new type, or `Signed` with cosignatures | Cosignatures. Old clients ignore the field, and saved heads and acknowledgements need no migration |
| Enforcement at clients | A roster flag and a configuration key, or always | Always. A replica could show a stateless command an old roster without the flag. The price is an order: replicas are upgraded first |
| Batching | A Merkle root per batch, or one signature per statement in a batched request | Batched requests. Signature verification was 3.6% of a replica's profile samples at 60 updates/s. Requests and reads from etcd cost more, and a Merkle root saves neither |
| Outcomes | A proof from the head and the record, or a statement | A statement. Trainers may not read records, and `pending` and `unknown` need one anyway |
| Trainer's signature | Inside the update's ID, checked by the step; or beside it, checked before storage | Beside it. The ID stays computable without a key, the step's bytes are unchanged, and a forged update is simply a missing payload |
| Which replicas step | All, or the first ranks of a majority | A majority, and the others after 3 s, or [at once](version-latency.md#spare-signers) if steps are long |
| Trust in the ledger's head | Recompute it on demand, or store the step's certificate with it | Store it. Recomputation needs payloads, and says nothing about the parent |
| Remote proposals | Keep or delete | Deleted. A majority computes each version anyway |

A replica saves the last head that it verified, and signs only its descendants. Without that, one write to etcd could
return the chain to an old certified head, and two models would get one number without any lie inside Raft.

## Cost
Real processes on one 32-core machine, 5 replicas, 1M parameters, 2,400 trainers, 200 updates/s offered for 28 s, round
trips of 60 ms to banks and 30 ms between replicas. The releases ran alternately. Nothing was tuned on these runs.

    python -m benchmarks.store_load run DIR --identity-count 2400 --rate 200 --duration 28 --process-count 12 --round-trip-ms 60 30

| | 0.7.0 | With certificates |
|---|---|---|
| Acknowledgement p50, s | 0.43, 0.34, 0.29 | 1.37, 0.88, 4.56 |
| Acknowledgement p99, s | 1.29, 1.08, 1.10 | 2.56, 2.07, 10.43 |
| Acknowledgements/s, mean of the first 25 s | 199, 199, 203 | 186, 194, 175 |
| Seal to commit p50, s | 0.95, 0.80, 0.80 | 1.73, 1.19, 6.39 |
| Cores of a replica's API process | 0.88, 0.89, 0.89 | 0.99, 0.96, 1.08 |

No run broke a promise. The candidate also had the other changes since 0.7.0 up to that day, such as the start gate.
The host was contended in the first pair and in the worst run.

The target of 1 s at 250 updates/s is missed. The event loop was already 89% busy, and the extra work saturates it. The
first interval, before any commit, has a p99 of 0.6 to 0.8 s against 0.3 to 0.4 s, so the tail probably comes from the
burst of outcome certificates after each commit.

With 5,000 trainers at 250 updates/s, 0.7.0 had a p99 of 5.9, 2.2 and 2.1 s. The candidate gave no result within 125 s
in three runs. Each generated identity then downloaded the roster twice while connecting, which the generator no longer
does, but that explanation is unconfirmed. The cost at 50M parameters is not measured.

Next options, none tried: a Merkle root of a version's outcomes in its head, so that a commit needs no further
statement; asking only a majority for signatures, and the others late; and etcd watches instead of a scan per request.

A rolling upgrade of 3 replicas and 12 trainers from 0.7.0 (`python -m benchmarks.upgrade`, one run) lost nothing. Its
longest gap between seals was 3.3 s, including the switch to certified commits.

## Wrong guesses
- I expected signatures to be the cost, and rejected the Merkle root on a profile at 60 updates/s. For outcomes it would
  also remove the requests and the lookups at every signer, which that argument overlooked.
- A certified head seemed to be enough for freshness. A replica can replay an old one, so a first read and one poll a
  minute carry a nonce.
- `pending` first was a hint that the trainer checked after two more versions. If the next version needs that trainer,
  none comes. The poll with the nonce now proves the outcome too.
- An admin-signed roster seemed to be enough for a new client. A store that grew from one replica has a genuine roster
  under which that replica is a quorum, so the client then asks its other URLs.

## At 50M parameters
Real processes, five replicas on one machine with 32 cores, 100 updates/s offered for 50 s, three alternating runs. The candidate also had
the start gate and rule version 8, so the figures do not isolate the signatures. A majority now runs each step on the shared cores.

| | 0.7.0 | With certificates |
|---|---|---|
| Merged updates/s | 106, 108, 106 | 71, 85, 86 |
| Acknowledgement p99, s | 7.3, 2.6, 9.0 | 14.0, 7.3, 10.9 |
| Seal to commit p50, s | 3.5, 3.3, 2.6 | 6.5, 6.2, 5.5 |

No run broke a promise. The count of 0.7.0 exceeds the offered rate, since the measured window is only a few versions long.
