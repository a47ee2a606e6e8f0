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
