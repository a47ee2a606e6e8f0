# Knowing which versions were verified

## Problem

Recomputation needs payloads, which are deleted after 32 versions, and its result was kept nowhere. With a wrong
version 2 the audit failed at head 5 and passed at head 36. It also stopped at the first version of another rule
version, although a rolling upgrade interleaves them. `volary aggregate` checked only a seal that it happened to fetch
before the commit: it noticed 2 of 20 wrong versions, and the store counted those against the aggregator.

## Options

| Option | Verdict |
|---|---|
| Keep payloads until someone has verified them | At 40 MB/s, an absent aggregator fills the disks, so commits would depend on it |
| Halt on a mismatch | One lying aggregator would stop the consortium |
| A log file at the aggregator | No other member sees it, and the aggregator would have state |
| One ledger entry per version | The ledger would grow with the chain |
| One signed report of version ranges per member, in the ledger | Chosen. It is bounded, replicas cannot forge it, and no commit compares its key |

With every second version from 2 to 40 wrong and the head at 90, one aggregator process reported 20 of 20, and the audit
still failed. After a rolling upgrade from 0.5.0, the audit recomputed versions 18 to 22 and 24 to 29, and named 1 to 17
and 23 as unverified.

## Mistakes on the way

- The first report signed the head's hash without linking the recomputed manifests to it. A replica could have served
  correct manifests for recomputation and obtained a signature for a wrong chain.
- Recomputation took each update's trainer and base version from the record, so a consistently false entry passed. The
  entries are now compared with the updates' own headers.

## The exit status of an incomplete audit

It is 0, with the verdict `incomplete`. Aggregators are optional, and a gap can never be closed, so any other status would
make every scheduled audit of an upgraded store fail for ever. `--require-verified-from` sets where gaps count.

## The audit's findings

| Finding | Meaning |
|---|---|
| `chain_broken` | A version does not name its predecessor, or the chain does not end in the signed head |
| `roster_invalid` | A roster was not signed by an admin of the one before it, or a seal names a roster outside that chain |
| `seal_invalid` | A seal's version, K, f, S or rule differs from what was authorized |
| `duplicate_outcome`, `duplicate_trainer` | An update has two outcomes, or a trainer has two updates in one version |
| `inadmissible_merge` | A stale update, or one of a non-member, was merged |
| `invalid_outcome` | A weight is outside (0, 1], or a rejection has no reason or a false `stale` or `revoked` |
| `buffer_too_small` | A version merged from fewer than K admissible updates |
| `wrong_version` | Recomputation from the updates gives other bytes |
| `reported_mismatch` | The named member has raised an [alarm](../docs/security.md#checking-the-replicas) |
| `not_verified` | Nobody has recomputed a version that `--require-verified-from` requires |
| `under_replicated`, `unrecoverable` | A minority of the replicas, or none, can rebuild a retained version |
| `update_lost` | An acknowledged update is neither in a version nor pending |
