# Local drift and embedding rows

## Problem

Release 0.2.0 had three symptoms. With 1,000 local steps it ended at 86% of central AUPRC. On `profiles` it levelled off 6
points below central, even in a run three times as long. And whole banks that negated their embedding updates cost 13 points.

Figures are AUPRC x 100, mid-run / final, from the simulator with 10 honest trainers in every buffer, as means of 2 to 4 of
seeds 300 to 302 and 0. Differences under 0.4 are noise. They were taken with a C copy of the local step that is not in the
repository. Seeds differ between tables, so compare within a table.

## What limits convergence

| One change | `clusters` | `journeys` | `profiles` |
|---|---|---|---|
| None | 78.2 / 78.7 | 82.4 / 83.2 | 69.6 / 74.3 |
| Uplink density 10% | 78.0 / 78.6 | 82.2 / 83.0 | 69.3 / 73.7 |
| Residual decay 0.98 | 78.2 / 78.7 | 82.4 / 83.1 | 69.7 / 74.2 |
| Gain at least 4 | 76.8 / 76.3 | 81.0 / 82.6 | 67.9 / 74.1 |
| 100 local steps | 76.3 / 77.1 | 80.8 / 81.3 | 68.9 / 72.6 |
| Embedding rate 0.3 instead of 2.5 | 76.6 / 78.3 | 82.9 / 83.6 | 70.5 / 76.1 |
| Drift correction, share 0.5 | 78.4 / 79.0 | 82.9 / 83.5 | 71.3 / 75.7 |
| The same, 0.9 | 78.1 / 79.1 | 82.9 / 83.4 | 71.5 / 76.2 |

Compression, the first guess, costs nothing. More local work is worse, which points to drift: each trainer moves towards its
own minimum, and the mean of those is not the pooled one.

## Drift correction

SCAFFOLD needs control variates that sum to zero, which a rule that clips and rejects cannot keep. This variant is local. A share
of the trainer's mean step is withheld during the work and added before the submit, so the update is still the sum of all steps,
taken nearer to the global model.

| Option | Result |
|---|---|
| **Share 0.5** | `profiles` +1.1 to +1.5, balanced accuracy +1 there and on `clusters`; the others -0.4 to +0.3 |
| Share 0.8 | `profiles` +2, but a backdoor against 12 holders costs 66 points instead of 25 |
| Mean over 64, 160 or 500 steps | Alike |
| The withheld part is not sent | Backdoors are rejected sooner; `profiles` loses 2.3 |

A high share enlarges the persistent part of every update. Holders of a pattern are then clipped and look like colluders.

**The tuning seeds hid a cost.** On them the rule rejected the plain `backdoor` with a share of 0.5. On seeds 401 and 402 it did not,
where release 0.2.0 does. Recall on those two, 12 holders against 10 attackers, mean (worst):

| Setting | `backdoor` |
|---|---|
| Share 0.5; without the row bound, the copy factor or the rule's tolerance, one at a time | -39 to -43 (-46 to -54) |
| Share 0.25 | -18 (-41) |
| Share 0 | -13 (-30) |
| Share 0 and no row bound | -6 (-22) |
| Release 0.2.0, seeds 400 to 402, with the product's local step | (-0.4) |

Rejection is a threshold effect, and the correction moves the threshold by making honest updates more alike. Against
`feedback_backdoor` the new release is no worse (-19 against -25). The default stays. With the product's local step on seeds 400 to 402, a share of 0
still loses 40 points on one seed, and costs 0.9 of final AUPRC on `profiles` and on the held-out `checkouts`. It gains 0.3 on `rules`,
and 11 points of slow banks' recall there. `optimizer.drift_correction_share` selects it.

Release 0.4.0 [no longer relies on rejection](backdoor.md#the-other-banks-are-half-of-the-opposition), and with that a share of 0.8 and
the falling embedding rate below became the defaults.

## Many local steps

24 trainers, 200 steps, final AUPRC:

| Steps after the 32nd | `clusters` | `journeys` |
|---|---|---|
| None (32 steps) | 73.7 | 78.7 |
| Plain, embedding rate falling as 1 / step | 71.1 | 74.8 |
| Plain, embeddings frozen | 71.0 | 74.5 |
| A proximal pull of 1/24, embedding rate falling as 1 / step | 73.1 | 74.2 |
| The pull, embeddings frozen | 73.3 | 76.5 |
| A pull of 1/10, embeddings frozen | 73.2 | 77.3 |

The chosen pull is 1/16. This limits the harm; no option made more than 32 steps better than 32 at the end, also with six times
the records (80.1 against 82.0). **Wrong guess:** counting every step as a pass over the data was meant to prevent overfitting.
It used up the high early embedding rate on two updates, and `journeys` ended as if it had no embeddings.

## Embedding rate: a trade-off

| With correction 0.5 | `clusters` | `journeys` | `profiles` | Recall under `backdoor`, `feedback_backdoor` on `clusters`; worst seed |
|---|---|---|---|---|
| From 8 to 0.8 with the passes over the frauds | 78.2 / 79.1 | 81.5 / 82.0 | 72.6 / 77.5 | -21, -18 |
| From 8 to 1.6 | 78.0 / 78.8 | | | -16, -13 |
| From 8 to 2.5 | 77.6 / 78.6 | 81.2 / 81.4 | 72.4 / 77.3 | -3, -12 |

Falling to 0.24 gained 2 points on `profiles` and 0.5 elsewhere. But embedding noise is what keeps honest updates dissimilar.
Without it their cosines spread to ±0.12 instead of ±0.05, and the plain backdoor hides in that. The rate therefore stays at 2.5;
the higher start gained nothing reliable. `optimizer.final_embedding_factor` keeps the other design.

| Other attempts to have both | Result |
|---|---|
| Freeze a row for records whose category occurs once in their class | `profiles` +2.6, `journeys` +0.8, `clusters` -1.2 mid-run: its merchants are rare locally but not globally |
| Holders restore the rate when they emphasize | `backdoor` -18 |
| Similarity on signs only | -20 |
| Similarity with the tensors weighted equally, squared | -8, but it needs a second pass over every payload |
| Average the last local iterates | The spread of cosines is structural and stayed; `profiles` slower |

## Bounding embedding rows

Only the colluding banks read their own merchants' and countries' rows, so nobody opposes them. Their rows reached a norm of 2.8
to 3.9, against 1.3 to 1.8 in honest runs. A bound in the rule would need state per row. A bound in the forward pass needs none.

| Maximum norm, `clusters`, whole banks | Honest run | `embedding_flip`, worst | `partial_flip` |
|---|---|---|---|
| None (release 0.2.0) | 77.9 / 78.5 | -15.3 | -6.2 |
| 1.5 | 77.8 / 78.9 | -2.9 | -1.7 |
| 1.1 | 77.8 / 78.7 | -1.9 | -1.1 |
| 0.8 | 77.4 / 78.4 | -1.7 | -1.3 |

The bound is 1. It changes the function that a stored model computes, so it is model format 2, and format 1 has none. With the
drift correction it costs `rules` 0.7 points and 11 of slow banks' recall. A lower drift threshold in the rule gained nothing.

## Preconditioning the first layer

Each trainer multiplied the first layer's gradient by the inverse of its inputs' second moment plus d. Not adopted.

| Preconditioner | `clusters` | `profiles` | ULB balanced accuracy |
|---|---|---|---|
| None | 78.4 / 79.1 | 73.8 / 77.8 | 89.4 |
| d = 1 | 77.8 / 78.4 | 75.3 / 78.8 | |
| d = 0.1 | 75.7 / 76.2 | 77.3 / 80.3 | 87.9 |

Decorrelating only between columns was expected to leave `clusters` alone, and cost it 2.4 points. A bank's own fraud patterns are
its high-variance directions, so each bank damps what it alone could teach, as with plain Adam.
