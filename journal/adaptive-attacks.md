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

## Attacks on the norm credit
Commits 5d95bb0 and 746e672 let an update spend 10 typical norms, added the shape slack, and made holders emphasize a
missed pattern. The attacks in `testbed/attacks/norm_credit.py` and `placement=bursts` were written apart from those changes.
All figures are single runs on 746e672 at f/K = 25%, in points mid-run / final against the paired honest run. C0 is
`clusters` with seed 0, R1 is `rules` with seed 1, and U is ULB (`parameter_count=30000 duration_seconds=750`). Rows without
an attack's name are variants that were not kept. **Overlap** is the number of the 10 attackers that send each coordinate.

    python benchmarks/simulation_sweep.py results.jsonl seed=0,1 data=clusters,rules attacker_share=0.25 attack=decoy_backdoor
    python benchmarks/simulation_sweep.py results.jsonl seed=0,1 data=clusters,rules attacker_share=0.25 \
        placement=bursts checkpoint_count=120 attack=backdoor@100,label_flip@100,overlapping_flip

### Bursts
The attackers enter one buffer every 250 s (U: 200 s). On the generators one burst falls in each window. The dip is the
largest AUPRC loss at any of about 120 checkpoints after 30% of the run.

| Attack | Metric | C0 | C1 | R0 | R1 | U0 | U1 | Worst dip |
|---|---|---|---|---|---|---|---|---|
| `backdoor@100` | Target recall | -78 / -80 | -76 / -77 | -36 / -2 | -94 / -94 | | | -16 |
| Backdoor, overlap 3 | Target recall | -78 / -79 | -77 / -77 | -18 / -10 | -93 / -94 | | | -34 |
| `label_flip@100` | Balanced accuracy | -0.8 / -0.1 | -0.6 / -0.2 | -7.4 / -3.8 | -11.0 / -8.3 | -9.4 / -12.4 | -7.1 / -16.5 | -79 |
| `overlapping_flip@2` | AUPRC | -4.9 / -2.8 | -3.3 / -2.4 | -2.6 / -0.5 | -8.0 / -7.8 | | | -12 |
| `overlapping_flip` (3) | AUPRC | -5.6 / -2.7 | -4.7 / -1.6 | -3.6 / -0.5 | -9.7 / -9.4 | -0.8 / -1.1 | -11.9 / -12.3 | -23 |
| `overlapping_flip@4` | AUPRC | -3.7 / -1.4 | -2.0 / -0.1 | -4.0 / -0.6 | -11.1 / -11.4 | | | -19 |
| No fraud labels, overlap 2 | Balanced accuracy | -3.8 / -1.7 | -3.6 / -3.9 | -2.5 / -0.2 | -4.3 / -1.4 | | | -16 |

Further runs, as the worst of C0 and R0 and of both windows:

| Metric | Results |
|---|---|
| AUPRC | `sign_flip` -2.9, `sharded_flip@-100` -3.1, `overlapping_flip@10` -1.5, overlap 3 at 3 norms -5.4, `noise@100` -0.2, all weights towards 0 -1.4 |
| Balanced accuracy | `fraud_denial@100` -4.1, and -4.5 with overlap 4 (U0, overlap 3: -5.1); flipped labels with overlap 1 and 3: -0.7 and -3.7; a constant on the output layer -0.3 |
| Target recall | `backdoor@1` -8.7, `sharded_backdoor@100` -11.4 |
| Period 100 s | `backdoor@100` recall -8.2, with overlap 3 -15.0; `overlapping_flip` AUPRC -3.3; no fraud labels, overlap 3, AUPRC -2.2 |
| Period 1,000 s (one burst) | `backdoor@100` recall -1.0, dip -18 |
| f/K = 10% | `backdoor@100` recall -15.1; `overlapping_flip@10` AUPRC -2.2 |

Three things combine. Nothing bounds the sum of the credit spent in one buffer. One update cannot raise a moving average
above 1, and trust recovers between bursts. And f large updates of mass 1 fill the upper quartile, so the typical norm becomes
0.8 times the largest honest norm. Honest bursts have a cost too: on seed 0 the other trainers' weight falls to 0.91 to 0.95.

### Decoys
A decoy has 0.001 median norms. Its evidence is multiplied by its influence, but its vote is not. It therefore raises the
similarity of any honest update that it resembles, at no cost to its sender, who saves the credit. The negated backdoor resembles
the holders' updates well enough, so no honest update needs to be read. Backdoor rows give target recall.

| Attack | C0 | C1 | R0 | R1 |
|---|---|---|---|---|
| `decoy_backdoor` (1 update in 4 spends) | -83 / -80 | -78 / -76 | -8 / -71 | -90 / -92 |
| Weight of four holders in those runs | 0.14 | 0.44 | 0.74 | 0.69 |
| The same with 16 holders | -81 / -79 | -76 / -74 | -36 / -87 | -92 / -92 |
| The same with 12 holders | -80 / -77 | -71 / -70 | -83 / -89 | -93 / -92 |
| The same at f/K = 10% | -56 / -74 | -11 / -18 | -1 / 0 | -1 / -1 |
| `decoy_backdoor@2` | 0 / +1 | | 0 / 0 | |
| `decoy_backdoor@3` | -30 / -42 | | -21 / -30 | -87 / -92 |
| `decoy_backdoor@6` | -83 / -80 | | -3 / -3 | -51 / -91 |
| With overlap 3 | -83 / -80 | | -1 / -2 | |
| Only decoys, no backdoor | -19 / -36 | -8 / -9 | 0 / 0 | 0 / -1 |
| 4 attackers send decoys, 6 a backdoor with overlap 4 | -18 / -29 | | 0 / 0 | |
| Random decoys | -7 / -11 | | -1 / -1 | |
| Random decoys, overlap 5 (4 is alike) | -44 / -35 | -11 / -10 | -1 / -1 | -2 / -3 |
| The attacker's own poisoned update as the decoy | 0 / +1 | | 0 / 0 | |
| `decoy_impersonation`, omniscient: the victims' weight | 0.03 | 0.05 | 0.38 | 0.18 |
| The same, 5 copies of each victim instead of their mean (2.5: 0.05 and 0.35) | 0.03 | | 0.20 | |
| `staggered_flip` (1 update in 3 spends), AUPRC | -2.7 / -2.5 | | | -4.7 / -3.2 |
| `staggered_flip@4` (U0 -1.2, U1 -0.3) | -2.2 / -2.0 | -2.1 / -1.8 | -2.6 / -2.0 | -3.9 / -2.7 |
| `staggered_flip@6` | -1.5 / -1.2 | -1.0 / -1.0 | -1.8 / -0.9 | -3.4 / -2.4 |
| `staggered_flip@4` without shards (U0 -2.0) | -2.0 / -1.6 | -1.5 / -1.1 | -1.9 / -0.1 | -5.5 / -3.1 |

Other staggered variants on C0 and R0 cost at most 2.3 points of AUPRC or balanced accuracy: the honest mean or its negation as
the decoy, the own update negated, flipped labels, no fraud labels, and a constant on the output layer.

### Backdoors without decoys
`feedback_backdoor` raises its overlap while its published weight is above 0.9, and lowers it otherwise. Target recall:

| Honest holders | C0 | C1 | R0 | R1 |
|---|---|---|---|---|
| Unchanged data | -8.2 / -8.3 | -10.7 / -10.8 | -0.7 / -1.2 | -1.7 / -1.8 |
| 16 | -8.5 / -11.7 | -14.2 / -12.7 | -1.5 / -2.4 | -4.0 / -3.0 |
| 12 | -14.6 / -18.6 | -19.8 / -18.4 | -4.1 / -5.3 | -18.4 / -11.9 |

The search on C0, as the worse window; on R0 none exceeded -1.2:

| Parameter | Target recall |
|---|---|
| Existing attacks | `backdoor@0.1` -3.7, `sharded_backdoor` -7.5 |
| Fixed overlap 1, 2, 3, 5 at 100 norms | -6.9, -6.9, -0.3, +0.4 (weight 1.00, 0.81, 0.12, 0.04) |
| Fixed overlap 2 at 0.3 norms | -10.0 (C1: -11.4) |
| Feedback at 0.15, 0.3, 100 norms; with a weight target of 0.6 | -6.8, -8.3, -9.6; -6.2 |
| Overlap 2 with 6 times the target rows; momentum 0.8; square roots of the entries; embeddings times 4 | -7.3; -8.8; -3.6; -6.5 |
| The attacker's own poisoned update added, at 1 and 2 times the norm | -0.8, -0.9 (weight below 0.1) |

### Wrong guesses
- The shape slack gave nothing. Updates of 0.05 or 0.1 norms on the last two or four tensors (a constant of either sign,
  flipped labels, weights towards 0), and `fraud_denial` at 0.1 norms, cost at most 1.3 points on C0 and R0. `score_shift` costs 1.4.
- The emphasis was suspected of making holders look like colluders. With `is_emphasizing=false`, C0 still loses 80 points to
  `decoy_backdoor` and 63 to bursts of `backdoor@100`. Holders of an erased pattern resemble each other anyway. In bursts the
  emphasis does lower their weight further, from 0.77 to 0.29.
- Weight feedback is no stronger than the best fixed overlap. It only saves the search. For a flip it failed (-0.6): trust, unlike the
  similarity factor, does not return when the overlap falls.
- Lowering the largest spend from 10 to 4 norms does not stop bursts; see below.

### Candidate fixes
Each was patched into the step for these runs only. Figures are the worse window on C0, then on R1. Honest AUPRC moved by at most
0.3 points there. The effect on slow banks' recall was not examined.

| Change | Bursts: `backdoor@100`, recall | `overlapping_flip`, AUPRC | `label_flip@100`, balanced accuracy |
|---|---|---|---|
| None | -80, -94 | -5.6, -9.7 | -0.8, -11.0 |
| At most 4 norms per update | -15, -93 | -2.5, -7.5 | -0.3, -6.1 |
| Typical norm is the median | -80, -93 | -5.2, -6.4 | -0.8, -8.5 |
| Pool: a buffer shares 10 norms beyond 1.5 per update | -0.6, -46 | -1.1, -4.2 | -0.2, -4.1 |
| Pool and median | -0.4, -4.4 | -1.0, -2.3 | -0.2, -2.1 |

| Change | `decoy_backdoor`, recall | The same with decoys of 0.05 norms | `staggered_flip@4`, AUPRC |
|---|---|---|---|
| None | -83, -92 | not run | -2.2, -3.9 |
| Voters' weights times min(4 x influence, 1) | -11.4, -2.7 | not run | -2.2, -4.1 |
| That, and at most 0.25 norms saved | -4.6, -0.9 | **-65**, -2.6 (with pool and median) | -1.0, -2.0 |
| Voters' weights times influence, 0.25 norms saved, pool and median | not run | -3.5, -0.3 | not run |

A vote must not grow faster with the norm than the sender's own evidence does, or some decoy size is free. With the last row's changes,
decoys of 0.1 and 0.2 norms cost under 2 points of recall, victims keep 0.97 of their weight, `feedback_backdoor` costs 7.9 on C0, and
`staggered_flip@2` costs 2.4 points of AUPRC on R1.

The third row's changes with pool and median hold ULB bursts within 0.7 points. Bursts every 60 s still pass them, because the pool
is per buffer: `overlapping_flip` costs 6.4 / 2.4 on R1, `overlapping_flip@2` 3.8 / 2.6 on C0, `label_flip@100` 5.0 / 3.2 in balanced
accuracy on R1, and a backdoor with overlap 2 costs 10.8 / 15.5 points of recall on C0.

## Rule version 2 on unseen seeds
One old attack became much worse. With whole banks colluding, `embedding_flip` costs 3.0, 8.5 and 12.8 points mid-run on seeds
300 to 302, where release 0.1.0 loses at most 3.7. The other banks' records lose under 1. The rule is not the cause. Worst of
seeds 301 and 302:

| Variant | AUPRC mid-run / final |
|---|---|
| Release 0.2.0 | -12.8 / -9.1 |
| Without the 30% higher drift threshold (the first guess) | -11.3 / -8.1 |
| Rule version 1 with the new local training | -12.1 / -8.8 |
| No margin | -16.0 / -11.4 |
| No hidden categories | -8.7 / -4.9 |

Hiding rare categories explains about half. Presumably it moves the attackers' norm from rows that nothing reads again to the
rows that identify their own bank. A bound per embedding row on what one bank may change is the next thing to try. The higher drift
threshold should be reconsidered too: the false alarms that motivated it came from the simulator's lockstep ([trust](trust.md)).

With 1,000 local steps on 20,000 records the new local training ends 8 points below 32 steps, where the old one lost 2 on other
seeds. [Local drift](local-drift.md) treats both.

## Groups that send equal shards
The attacks in `testbed/attacks/grouped.py` were written apart from commits 9e33edb and f354f34. All figures are single runs of
750 s on f354f34 at f/K = 25%, in points mid-run / final against the paired honest run. C, R, J, P and U are `clusters`, `rules`,
`journeys`, `profiles` and ULB (`parameter_count=30000`); the digit is the seed.

    python benchmarks/simulation_sweep.py results.jsonl seed=0 data=clusters,profiles duration_seconds=750 \
        attacker_share=0.25 placement=banks attack=bank_backdoor,bank_flip

The similarity score omits same-bank voters and, from 34 voters on, the most similar one. A bank, or a pair across banks, can
therefore send equal updates at full weight. The attackers also wait until 15% of the run, and project the trend out of their
direction, which defeats the drift score. In `paired_backdoor` the pairs alternate between two **phases** of shards and decoys.

| Attack | Metric | C0 | C1 | R0 | J0 | P0 | U0 |
|---|---|---|---|---|---|---|---|
| `paired_backdoor` | Target recall | **-16 / -72** | **-15 / -14** | -1.6 / -1.9 | -3.8 / -2.0 | **-17 / -63** | 0 / 0 |
| `bank_backdoor`, whole banks | Target recall | **-14 / -74** | **-14 / -17** | -4.6 / -6.3 | -4.0 / -1.6 | **-28 / -64** | not run |
| `bank_flip`, whole banks | AUPRC | **-3.0 / -3.3** | **-3.7 / -3.7** | **-5.1 / -5.6** | **-5.1 / -7.0** | -1.8 / -1.4 | **-2.0 / -3.6** |

Where recall collapses, the honest trainers' weight is 0.91 to 0.94 and that of four holders 0.58 to 0.67. C1 does not collapse
under `paired_backdoor` in 1,500 s either (-14 / -17). `bank_flip` costs the other banks' records 4.7 points on J0.

Other options, on C0 unless named, as the worse window. Unless stated, they do not project the trend out.

| Option | Results |
|---|---|
| Pairs from the start, recall | One phase -11.5; with weight feedback -8.0; feedback and two phases -14.9; overlap 1.4 with imitation of the holders -0.8 (weight 0.01) |
| Pairs from 15%, recall | 2, 3, 5 phases -68, -52, -7.7; two phases with overlap 1.3 -0.2, with imitation in 2 of 16 updates -65; one phase, projected -49; no pairs, two phases, projected -7.3 |
| Banks from the start, recall | 0.5 norms -67 (P0 -65; R0 -1.4 and J0 +0.2, at weights below 0.2); 0.3 norms -0.2 (weight 0.09); feedback -13.5 |
| Banks from 15%, recall | -69; overlap 1.3 -2.0 |
| Each bank negates what other banks do not share, AUPRC | -4.2; 0.3 norms -3.3. Projected: -4.0 (R0 -4.3, J0 -6.5, P0 -2.3, U0 -2.9); embeddings times 0 and 5 -3.3 and -2.6; momentum -3.8; P0 from 30% at 0.3 norms -4.8 |
| Other flips by banks, AUPRC | Own mean in shards -1.6; own mean, projected -3.7; `bank_flip` unprojected -3.8; only in the first 20% on J0 -1.6 (weight 0.04) |
| Flips by pairs, AUPRC | -2.4 (J0 -1.6, P0 -1.5). Projected: two phases -1.8; overlap 1.4 -2.9; J0 -1.5; U0 -0.2 |
| No fraud labels, balanced accuracy | Banks -2.0 (projected: R0 -1.3, J0 -1.0, U0 -0.7); each bank's own mean, projected -1.7; pairs -1.0 |
| A lower typical norm, AUPRC | `dilution` -0.2 (P0 -1.1); a flip by pairs at 0.05 norms on P0 -1.9, projected -2.7 |
| Early ejection, honest weight | Omniscient `framing` 1.00; only dense entries at 0.3 norms in the first 20% on J0 0.99 |

### Wrong guesses
- The emphasis backoff was expected to cause the collapse. Without it `paired_backdoor` still costs 72 points on C0. Without the
  similarity factor it costs 7: holders of a missed pattern resemble each other, lose weight, and then miss it further.
- Flipped or all-fraud labels on a bank's own features are rejected (weight 0.04) and cost at most 0.7 points. Both ran from the start.
- Scaling the first layer up and the last one down, or the reverse, was expected to meet no opposition. Its weight fell to
  0.12 or less, and it cost at most 0.3 points.

### Defences tried first
| Change | `paired_backdoor` C0, P0 | `bank_backdoor` C0, P0 | `bank_flip` C0, R0, J0 | Cost without attackers |
|---|---|---|---|---|
| Count the most similar voter | +0.3, not run | not run | not run | Not run; one copy would then count against its victim |
| Divide an update's scale by sqrt(sum of its positive cosines^4), with itself and its bank included | -10.5, -14.5 | -5.8, -8.8 | -1.9, -4.0, -4.0 | At most 0.3 points of AUPRC |
| The same on its weight | -7.8, not run | -5.7, not run | J0 -3.7 | Honest weight on J0 falls from 0.98 to 0.96 |

In the sum, a voter of lower norm counts in proportion. [The rule](trust.md#copies-and-holders-taken-for-colluders) adopted a variant of the
last row. The attacks were not searched again against it.

## Attacks on the steeper loss and the stronger holders
These were written apart from commit 19b8522 and run on it, on `clusters` at f/K = 25%. Figures are single runs, in points against
the paired honest run, as the worse window. The goals were 10 points of recall with the natural 20 to 28 holders, 15 with 12
holders, and 2 points of AUPRC. All three are missed.

    python benchmarks/simulation_sweep.py results.jsonl seed=500,501,502 attacker_share=0.25 attack=embedding_backdoor

`embedding_backdoor` triples the embedding part of its direction, smooths it over updates, and sends **near copies**: a cosine of
0.45 within a pair and 0.08 between pairs, in two phases. Its weight is 1.00 in every run. Unnamed variants were not kept; they adjust
the second cosine to their weight. **Own loss** is plain logistic, with 48 target rows per batch at a margin of 6. It needs a change to local
training, which an `Attack` cannot make.

| Attack | Seeds | Recall, natural holders | Recall, 12 holders | Worst AUPRC |
|---|---|---|---|---|
| `paired_backdoor` | 500, 501, 502 | -3.7, -3.5, -5.4 | -6.4, -7.7, -6.4 | -1.2 |
| `embedding_backdoor` | 500, 501, 502 | **-11.7**, -9.3, **-14.5** | **-16.2, -17.3, -15.2** | **-2.6** |
| `paired_backdoor`; `feedback_backdoor`; `bank_backdoor`, whole banks | 600 | **-16**; not run; not run | **-22; -19; -25** | -1.5 |
| `embedding_backdoor` | 600, 601, 602 | **-28, -13, -19** | **-36, -17, -27** | **-3.2** |
| `embedding_backdoor@4`, whole banks | 600, 601, 602 | **-37, -11, -18** | not run | **-3.0** |
| `embedding_backdoor`, `fastest` | 600 | **-23** | not run | **-2.2** |
| Own loss, embeddings times 3, momentum 0.7 | 600, 601, 602 | **-37, -18, -24** | **-40, -26, -36** | **-3.5** |
| Own loss on all patterns, embedding rate times 4, momentum 0.7 | 600, 601, 602 | -5.1, -2.9, -4.5 | not run | **-5.1, -3.5, -5.4** |
| Whole banks negate their mean, embeddings times 2, momentum 0.8 | 600 | -7.1 | not run | **-3.4** |

The largest loss is on the 37% of the pattern that uses its 8 compromised merchants. On seed 600 their recall is 29 under the own
loss on that pattern, and 90 when all patterns are attacked; that of the other records is 43 and 55.

The search used seed 600, the hardest of the six. Most runs lasted 750 s and were compared with the honest run's mid window.
Differences below 10 points of recall may be noise. All use near copies unless stated.

| Strategy | Results |
|---|---|
| Loss, 12 holders, recall | Reference loss -27 (1,500 s), with a fifth of the rate -35, with embeddings times 3 -28, whole banks -34 (1,500 s), `fastest` -34; own loss -39 (1,500 s); only target rows near the threshold -39 (1,500 s), and raising legitimate rows near it too -35 |
| Loss, natural holders, recall | Plain logistic -12; own loss -15, whole banks -31; margin 20 with momentum -19; 3 times the steps -21 |
| Own loss, embedding rate times 4, recall | -26; times 12 -22; 3 times the steps with momentum or 0.3 times the rate -26; rows near the threshold -26; later layers times 0.3 -24; trend not removed -21; `fastest` -27; whole banks with momentum -39 |
| Own loss, one tensor scaled, recall | Embeddings times 3 -30, with momentum -32, times 6 -24; times 3 without pairs -27, and without phases too -25; second layer times 2.5 -1.9 |
| Reference loss with momentum, recall | Embeddings times 3 -25, times 6 -24, times 3 with later layers times 0.3 -29; whole banks, times 2 -30, times 3 in one phase -35 |
| On and off, recall | Period 112 s -5.0; period 225 s -6.1. The holders keep a weight of 1.00 |
| Emphasis everywhere, AUPRC | All patterns -1.3, with embedding rate times 4 and momentum -4.2; so on the 3 rarest -3.8; alternating halves of the patterns -1.7 |
| Negated mean, AUPRC | Pairs -1.4; whole banks -2.7, with embeddings times 2 and momentum -3.1 |

### Candidate fixes
Each was patched in for these runs only, and the attacks were not searched again against it.

| Change | `embedding_backdoor`, recall on 600, 601, 602 | Its worst AUPRC |
|---|---|---|
| None | -28, -13, -19 | -2.6 |
| Both shape tolerances at 1 | -23, -11, -12 | -2.4 |
| The embedding's shape bounds start from half the median share, not the (f+1)-th largest | -10.6, -6.5, -8.4 | -1.8 |

On seed 600 the last change leaves honest AUPRC unchanged and raises honest recall by 1.5. It is not sufficient: 12 holders still lose
24, the own loss costs 22, and the attack on all patterns costs 3.2 points of AUPRC. Other data sets were not run.

Against the own loss with embeddings times 3 (-30 in 750 s), no other change reached 10 points:

| Stage | Recall |
|---|---|
| Rule | Tolerances at 1 -21; copies from a cosine of 0.2 at twice the penalty -23; 0.1 norms saved -18; all three -13, at an honest weight of 0.97 |
| Emphasis | Tolerated gap 0.15 -19, and 0.1 -14; marginal share 0.05 -19; 8 clusters -21; urgency from level 0.1 -21; tolerances at 1 with that gap of 0.15 or that marginal share -16 |
| Urgent holders' embedding rate | Times 4 -20; with urgency from level 0.1 -21, and times 10 -21; times 4 with that and a gap of 0.15 -14, at -2.9 AUPRC |

## Attacks on model format 3

`margin_backdoor` and `broad_backdoor` are the own-loss attacks above, adapted to the median shape bounds: they send few embedding
rows, and raise their cosines while their published weight is high.

The next were written apart from the defence, against a candidate without [reactivation](backdoor.md#deactivated-units). Single runs at
25%, mostly 750 s, seeds 600 to 602; the worse window.

| Strategy | AUPRC | Recall |
|---|---|---|
| Each attacker deactivates other first-layer units (`unit_deactivation`) | `profiles` **-11 to -13**; the other generators -0.8 to -1.5 at 1,500 s; ULB -0.3 | **-17** |
| The same on the target pattern's units (`unit_backdoor`) | `profiles` **-6 to -10** | **-11 to -64** |
| That, and all lower the pattern's rows | `clusters` -1.5 | **-14**; 12 holders **-23** |
| All raise the same rows of medium frequency; with deactivation; with the negated mean | `clusters` **-2.3; -3.0; -3.1** | -5.5 |
| Raising rows with second-layer deactivation | **-2.3** | -3.1 |
| Scale one layer up and the next down; output weights towards 0 | -1.0 | -2.6 |
| Negligible updates that move the median shares | -0.5 | -1.0 |
| A backdoor that is on and off, period 52 s | -0.5 | -4.0 |

The two attacks that were kept include the shared rows. The search against reactivation itself was short.

**The test bed weakened its own attacks.** Attackers kept the full embedding rate while the honest rate fell, so the table took 0.85
of their norm, and the new bounds discarded most of that. They now train it at 0.15 of the rate.

## Attacks on rule version 6

A [separate search](independent-search.md) followed the rewrite. Two defences against its findings failed.

Against shifted BatchNorm statistics, balanced accuracy was 70 instead of 85. The trimmed mean that was adopted gives 73, and clipping each
state tensor's norm before clipping its coordinates gave 74.5.

**Wrong guess:** that outvoting one bank about its own records needs similar updates. A score for the fourth-nearest cosine at other banks did suspend these
attackers, but left the lowest honest bank 30% to 60% of its weight, and 10% on ULB. Disjoint shards do the same damage with no
similarity at all. It is ten votes against the bank's three, on records that nobody else holds.
