# Secure aggregation is deferred

Nothing here was built. The costs are estimates, made by a model from message sizes and published operation counts. The leak was simulated.

## Problem

A replica stores each trainer's update in the clear, and the replicas are run by competing banks. In the simulator (release 0.7.0, 30 trainers with 200,000
records each, 1M parameters, three seeds), a classifier that was fitted on other banks' data answered two questions. A cell is the true positive rate at 1% false positives.

| Question | From a trainer's updates | From the published deltas | From popularity alone |
|---|---|---|---|
| Did this merchant have fraud at this trainer? | 77% | 13% | 13% |
| Did it have fraud at any trainer? | | 22% | 8% |
| Was this fraud record trained on? | 13% | 3% | 1% |

Secure aggregation would show a replica only the sum. It would thus bring the first column down to the second, which is a real gain, and leave the second as it is.

## Options

For 50M parameters, 40 updates a second and shares of 32 bits. Today an update has 1 MB, takes 4 s at 2 Mbps, and a replica receives 40 MB/s of the 125 that its link carries.
Each option needs a proof that the hidden update has a bounded norm, since one unbounded share would destroy the model. PINE is such a proof. A 64-bit field for it doubles the sizes.

| Scheme | One update | At 2 Mbps | At each replica | Why not |
|---|---|---|---|---|
| Dense additive shares, all but one from a seed | 200 MB | 800 s | Up to 8 GB/s, and 300 to 1,300 cores | It brings back the 13-minute upload that sparse updates remove |
| A distributed point function for each coordinate | 320 MB per server | 1,280 s per server | 13 GB/s | Hiding the indices this way costs more than sending them all |
| Batched point functions over 27,000 rows | 9 MB per server | 36 s per server | 360 MB/s, and 12 cores without the proofs | Three times the link. It needs two particular servers, both up, that never collude |
| Shamir shares of 750,000 publicly chosen coordinates | 6 MB for 3 replicas, 9 MB for 5 | 24 or 36 s | Up to 120 MB/s, and 4 to 20 cores | It fills the link, and a trainer can no longer choose its own coordinates |

Only the last survives the failure of a replica, and so only it could keep the promise that an acknowledged update is never lost.

## Decision

Bandwidth is not the main obstacle. The [filter](../docs/robustness.md) reads each update's norms, its similarity to others and its rare entries, and the audit recomputes a version from its updates.
A norm proof replaces only the first. Similarities could come from linear sketches, but an opened sketch leaks again, and the bound on rare entries needs general
multiparty computation. With up to 10% of the trainers compromised, that trades a promise of the product for a partial gain in privacy.

Protection at the trainer comes first, because it needs no change of the store and also covers the deltas: [withholding rows that few frauds support](category-support.md), and record-level [differential privacy](differential-privacy.md).
The first already brings the merchant question to within 3 points of what the other banks' updates reveal, which was most of the gain above. What secure aggregation would still add is less noise: the
trainers of a buffer could share one noise instead of adding K, which is 22 times less at K = 480. That needs trust in most of them to add their part.

Reconsider the Shamir scheme if a public choice of coordinates is measured to learn as well as each trainer's own, and a filter on norm proofs alone is measured to keep the loss under attack within 2 points.
Neither was tried.
