# A majority computes the evaluation

## Problem
One replica fetched the holdout reports without their signatures, combined them and wrote the result to the ledger. The others signed whatever best version the
ledger held. So that replica, or any other that wrote the key, could choose the result of `export --best` and hide an alarm from `follow`.

## Options
These were decided by argument.

| Design | Verdict |
|---|---|
| The client recomputes from signed reports | Every member would see each bank's AUPRC. The state also depends on all earlier evaluations |
| Each replica combines its own reports, and a client needs a majority of equal states | Reports arrive at different times, so the states rarely agree. One trainer that sends two reports could keep them apart |
| The proposer names the reports by hash | A trainer that floods evicts its own report at the signers, and so blocks every certificate |
| **The proposer serves the signed reports, and each signer recomputes** | Chosen |

Signatures alone are not enough, because a proposer could select reports: any 2f + 1 are a quorum, f of them false. So every replica copies the others' reports, and
notes which trainers had reported when a version became due there. It signs only a combination that has all of these, and only for the first due version. That set is
fixed, so a proposer that lacks a report succeeds at its next attempt. A first plan required the reports that were older than a grace period. In a small consortium
all reports arrive within that period, so it required none.

The check of the ledger's value is in the one place where a replica reads the ledger. A value without a newer certificate is replaced by the last verified one before any
other code sees it, so retention, backups and the status needed no change. A replica that holds a later certificate writes it back.

`numpy.argsort` is unstable by default, and its order of ties depends on the CPU. Ties are common, since many changes are exactly 0. The sorts are now stable.

## What it does not give
- The replica that receives a report can withhold it. That is a missing report, as after a crash.
- A trainer's receipt is not certified. It only selects the versions that the trainer scores, and what it logs.
- The time of a figure is the proposer's.

## Cost
Calculated, not measured: with 5,000 trainers each replica verifies 333 signatures per second, and a proposal is about 7 MB for each signer every 15 s.
