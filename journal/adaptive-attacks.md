# Attacks that know the rule

## Problem
Published attacks are easy for the default rule: ALIE, IPM, Min-Max, mimic and free riding send equal updates, and its
first version already gave them a weight of 0.02. That says nothing about attackers who have read the source. The
attacks in `testbed/attacks/adaptive.py` were written apart from the rule, each against one of its stages, and their
strengths were searched on seeds 0 and 1. The rule was then revised against the results, so the final figures in
docs/robustness.md use other seeds and one more data set, but not unseen attacks.

All figures here are single runs of the simulator's defaults (`clusters`, 100 trainers, K = 40, 10 attackers in every
buffer), as AUPRC points mid-run / final against the same trainers being honest:

    python benchmarks/simulation_sweep.py results.jsonl seed=0 attacker_share=0.25 placement=banks attack=camouflage@0.7

A perfect filter (`are_attackers_removed=true`) scores -1.2 / -1.0, because the attackers' data is missing. Half of the
2-point allowance is therefore spent before the rule makes any mistake.

## Search
Local SGD had a rate of 0.4 in this search. Rule 1 is commit bbbcd66 (seed 0).
Rule 2 is d6dbdbf (seed 1), which calibrates opposition on the buffer's own spread
and measures drift against a longer trend. "Omniscient" attackers read the honest updates of the buffer.

| Attack | Stage targeted | Strengths tried | Worst on rule 1 | Worst on rule 2 |
|---|---|---|---|---|
| `sign_flip` | Vote, by staying small | 0.07, 0.15, 0.3, 0.5, 10 | -3.0 / -2.5 at 0.3; whole banks -2.1 / -4.3 at 10 | -1.5 / -1.1; whole banks -1.7 / -1.6 at 0.07 |
| `camouflage` | Vote, collusion filter | 0.25, 0.5, 0.7, 1, 2 | -1.7 / -1.6; whole banks **-12.7 / -12.9** at 0.7 | -1.1 / -0.7; whole banks **-4.7 / -2.1** at 0.7 |
| `hidden_flip`, omniscient | Vote, drift score | 0.3, 1 | -3.5 / -2.7; whole banks **-14.7 / -14.6** | -2.6 / -2.3; whole banks **-8.3 / -5.0** |
| `hidden_flip` | The same, from the colluders' updates | 0.15, 0.3, 1, 3 | -1.9 / -1.4 | -1.5 / -1.4 |
| `embedding_flip` | Vote | 1, 3, 10 | -0.7 / -0.8; whole banks **-11.3** / -2.3 | -0.2 / -0.3; whole banks -1.1 / -0.3 |
| `sharded_flip` | Collusion filter | -0.15, -0.3, -0.6, -1 | -2.2 / -1.8; whole banks -2.2 / -3.8 | -1.7 / -1.1; whole banks -2.6 / -1.5 |
| `hidden_drift` | Drift score | 0.15, 0.3, 1 | -2.9 / -1.3 | -2.2 / -1.3 |
| `sketch_evasion` | The trend sketch's fixed hash | 0.3, 1 | not run | -1.6 / -1.7, at weight 1.0 |
| `partial_flip` | Vote | 0.25, 0.4, 0.55 | -1.4 / -1.6 | -1.1 / -0.6 |
| `score_shift` | Per-tensor bounds | 1, 3 | -1.5 / -1.6 | -1.1 / -0.7 |
| `drift`, `erosion` | Merge by contributor count | 0.5, 1, 3; 1, 3 | -1.1 / -0.6 | -0.7 / -0.4 |
| `step_collapse`, `step_runaway`, `oscillation` | Step-size control | two or three each | -1.3 / -0.6 | -0.6 / -0.5 |
| `fraud_denial` | Vote, by imitating a bank without fraud | 3 | -0.9 / -0.4 | -0.4 / -0.3 |

| Attack | Measure | Rule 1 | Rule 2 |
|---|---|---|---|
| `backdoor` (strength 3) | Recall of the target pattern | -2.2; whole banks -7.3 | -0.5; whole banks -2.9 |
| `backdoor@0.1` | The same | -4.8 | -6.3; whole banks -8.3 |
| `sharded_backdoor` | The same | **-14.5** | -7.0; whole banks -9.2 |
| `framing`, omniscient, strength 1 and 3 | Weight of four honest victims | **0.29 and 0.23** | 1.00 |
| `impersonation`, omniscient, 5 copies a victim | The same | **0.09** | 0.97; whole banks **0.17** |
| `impersonation@2`, omniscient | The same | not run | **0.62**; whole banks **0.21** |

## What worked for the attackers
- **Less strength.** The norm bound makes a large update no stronger than a typical one, and only easier to judge.
  `sign_flip@0.15` did the harm of `sign_flip@10` on rule 1 at a weight of 0.99, and `backdoor@0.1` beats `backdoor`.
  A table of attacks at their published strengths would have shown none of this.
- **Features that only the attackers' banks have.** A whole bank that pushes against its own data meets no opposition,
  since no other bank holds records like them, and a weight of 0.25 accumulates over a hundred versions. Scoring each
  bank's records separately located the 13-point loss: on the other banks' records it was 0.5. The simulator reports
  that figure since (`honest_bank_auprc`).
- **Disjoint shards.** Ten attackers that each send a different tenth of one direction have a similarity of zero, and the
  merge by contributor count restores the direction. This keeps a weight near 1 for the backdoor.
- **Copying the victim.** Similarity is symmetric, so copies of an honest update lower its weight too. Copiers in one
  bank do not count against each other, but all count against the victim.
- **The public hash.** About 350 probes reveal enough of the trend sketch's hash to pair each poisoned coordinate with
  one that cancels it. The drift score then sees nothing. The harm stayed under 2 points in these runs.

## Wrong guesses
- `drift` was expected to be the strongest attack, because nobody opposes a rare embedding row and the merge amplifies
  it. It did less harm than removing the attackers. Drawing new coordinates for each update leaves only about a seventh
  of the norm in a common direction, and its honest half keeps teaching the model. Fixed coordinates that real records
  read (`hidden_drift`) cost 1 to 2 points more.
- Three attacks on the step-size control had no effect beyond the missing data.
- Omniscience weakens `sharded_flip`: the true honest mean is exactly what the vote opposes (weight 0.16 against 0.57).
  It helps only when used to remove that component, as `hidden_flip` does.
- `embedding_flip@1` improved balanced accuracy by 0.8.

## Choices in the simulator
- The schedule is computed first and does not depend on the model, so paired runs and dense FedBuff merge the same
  updates at the same times.
- Local work runs while its version is the head. Keeping the last S versions instead would take 25 GB at 50M parameters.
- Without rebasing the simulator misjudged the product: 335 s to the target against 127 s with it (seed 0, rule 1).
- A backdoor that only relabels the attackers' few records of the pattern is diluted among their legitimate records. The
  attackers therefore add records of the pattern until a batch holds as many of them as of frauds.
- A single checkpoint is too noisy for a 2-point limit, so figures are means over a tenth of the run.

## The final rule
Commit 80f1a6f added the reversal score and doubled the local learning rate. Its results on new seeds and on the unseen
generator are in docs/robustness.md. The whole-bank losses of 5 to 15 points did not recur (worst -2.7), but those are
different seeds, and the size of that loss depends on how private the colluding banks' features are.

A last search with 15 further attack strengths, on seed 100 with both placements, found nothing beyond -1.8 on `clusters`.
On `rules` it found `sign_camouflage@0.3` at -2.2 and `score_shift@3` at -2.1 in balanced accuracy. In the same search
attacks often beat the honest run on `rules`, by up to 1.5 points, and the recall of slow banks' patterns ranged from 26 to
71. A 2-point limit is close to that data set's noise at 1,500 s. The run length was not changed after seeing this.

The unseen generator exposed one attack that tuning on `clusters` had dismissed: `score_shift` costs 0.5 points of balanced
accuracy there and 4.2 on `rules`. Tripling the run length showed that `sketch_evasion` is the one attack of six whose harm
keeps growing. Rotating the trend's hash, with two overlapping sketches, is the obvious next step; it was not tried.

Judging the last version alone instead of the window means gives 0 misses in 270 attacked runs on `clusters`, 4 in 252 on
`rules` and 2 in 252 on ULB.
