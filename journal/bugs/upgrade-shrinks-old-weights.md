# The weight decay shrinks a model that 0.6.0 trained for long

**Found by** an independent tester of the rule (a model), with no attacker.

**Symptom.** After the upgrade of a reference model that release 0.6.0 had trained for long, recall on one bank's own category fell from 82% to 5%. It recovered in about
200 versions. Recall was 14 points lower for up to 800 versions.

`benchmarks.upgrade`, with 24 real trainers, fell from 44.8 to 40.9 within 90 s of the trainers' upgrade, and so failed its limit of 2 points. Controls on seed 0, one run each, show a fall of 2.8 points after the trainers' upgrade, and only with the decay.
Each figure is a mean of five samples:

| Upgrade to | Before the replicas' upgrade | Before the trainers' upgrade | Lowest afterwards |
|---|---|---|---|
| Release 0.6.0 again | 45.9 | 45.3 | 45.2 |
| The new code with the decay | 44.0 | 44.9 | 42.1 |
| The new code without it | 44.0 | 42.8 | 42.9 |

**Cause.** Release 0.6.0 has no [weight decay](../weight-decay.md), so its gain grows without limit. In simulations of eight banks it was 6 to 26 times the decay's limit
after 1,000 versions. The decay then removes most of it in 20 versions. All banks restore the shared patterns at once, but one bank restores its own slowly.

**Failed attempt.** A decay that fades above twice the limit. Means of four simulations of eight banks, which enable the decay after about 660 versions:

| Decay | That category's recall, first 300 s | 1,200 to 2,400 s | That bank's AUPRC, 1,200 to 2,400 s |
|---|---|---|---|
| None | 40 | 30 | 14 |
| The full one | 24 | 37 | 17 |
| Times (2 limit / gain)^1.5 | 43 | 39 | 17 |
| Times (2 limit / gain)^3 | 39 | 28 | 15 |

The first form only postponed the fall: on one seed, recall was 8 in the next 300 s, against 53 without the decay. The second keeps the old model's memorized frauds.
Both let a model escape the decay once its gain is high. That recall also varies between 12 and 95 under release 0.6.0 itself, so these runs cannot show a small gain.

**Fix.** A model keeps the regularization with which its training began. `volary train` reads the rule version in the seal of version 1, and applies no decay if it is below 7.
`create-successor` appends the predecessor's value to the new `chain_id`, as in `v2.HEX.rule6`, so successors of any depth inherit it. The updates of a new consortium are unchanged.

Other stored values do not work. Release 0.7.0 also creates `category_format` 2, and an old model's successor can adopt format 3. Release 0.6.0 rejects a new field of the model's
specification, and its replicas would drop a new field of the genesis, which changes its hash.

**The benchmark with the fix.** No run has a step at the trainers' upgrade. One still fails the limit of 2 points through a [steady decline](small-consortia-decline.md), as do two of four
controls in which release 0.6.0 replaces itself. These are all runs, two or three at a time on 13 cores. None lost data, and the longest commit gap was 6.6 s.

| Seed | Loss of AUPRC with the fix | Control |
|---|---|---|
| 0 | 0.8, 1.3 | 0.7 |
| 9201 | 1.4 | **2.2** |
| 9202 | **2.2** | 1.5, **2.3** |

**Simulations.** Eight banks of one trainer, and six of four, on `payments` and `issuers` with seeds 9101 and 9102, which were not used for the design. Release 0.6.0's step runs without decay
for 4,000 or 2,000 s. The run then continues for three quarters as long, either unchanged or upgraded. Attackers are the fastest trainers, a quarter of the buffer, and start after the upgrade.
Final AUPRC against the unchanged run, as the mean and range of eight pairs:

| Attack | Upgraded with the fix | Upgraded with the decay |
|---|---|---|
| None | +0.3 (-0.1 to +0.9) | +4.0 (+0.8 to +7.6) |
| `false_positives` | +0.2 (-0.3 to +1.0) | +3.0 (-0.2 to +4.8) |
| `label_flip` | -1.3 (-9.3 to +1.4) | +1.3 (-7.3 to +5.5) |
| `sign_flip` | -0.9 (-12.8 to +2.6) | +3.4 (-0.9 to +5.2) |

Without attackers, mean recall on one bank's own category differed by -0.4 to +0.6 with the fix, and by -9.3 to +6.7 with the decay.
Twelve more pairs of eight banks with `sign_flip`, on seeds 9103 to 9108, differed by -1.8 to +14 with the fix.

**Cost.** An upgraded model still memorizes frauds as under 0.6.0, and forgoes the decay's gain in the table. That gain did not appear in the 90 s of `benchmarks.upgrade`.

**What remains.** Three of the 36 attacked runs ended over 2 points below the unchanged run, all with eight banks. Two have `label_flip` and also lose with the decay, so
[rule version 7](late-false-labels.md) causes those. The third, with [`sign_flip`](late-sign-flipper-of-a-small-consortium.md), lost 12.8 points, and none with the decay.
In one of four honest runs on the design's seed, the own category's recall was about 20 for 100 versions, with or without the decay, against 27 to 61 [under the old rule](bank-with-own-pattern.md).

An old export that starts another chain needed [a second fix](decay-shrank-an-old-export.md).

**Trainers can differ until a restart.** A new trainer that starts at an untrained version 0 has the decay. If a replica of 0.6.0 then commits version 1, later trainers have none,
as real processes confirmed. The upgrade procedure avoids this, since it upgrades the replicas first. It was not changed: a second query inside the training loop would affect every
new consortium, and the mixture ends between the two uniform cases. Final AUPRC of eight simulated banks after 4,000 s, all with rule version 7:

| Trainers with the decay | `payments`, seeds 9301 and 9302 | `issuers`, the same seeds |
|---|---|---|
| All | 59.3, 54.2 | 33.3, 30.3 |
| Half | 58.7, 54.1 | 32.1, 28.8 |
| None | 57.6, 53.5 | 30.8, 24.3 |

**Not adopted.** A gain limit equal to the gain at the upgrade. It ended -1.8 to +3.6 points from the fix in 23 simulations, and avoided the loss of 12.8 in another. But that version's
parameters expire, so trainers that start later could not compute the same limit.

**Tests.** `test_model_that_was_trained_without_decay_keeps_a_category_of_one_bank` in `tests/fraud/test_weight_decay.py`, whose recall is 47% without the fix, and `tests/operations/test_lineage.py`.
