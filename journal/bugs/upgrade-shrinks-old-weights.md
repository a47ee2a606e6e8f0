# The weight decay shrinks a model that 0.6.0 trained for long (open)

**Found by** an independent tester of the rule (a model), with no attacker.

**Symptom.** After the upgrade of a reference model that release 0.6.0 had trained for long, recall on one bank's own category fell from 82% to 5%. It recovered in about
200 versions. Recall was 14 points lower for up to 800 versions.

`benchmarks.upgrade`, with 24 real trainers, fell from 44.8 to 40.9 within 90 s of the trainers' upgrade, and so fails its limit of 2 points. It had fallen by 0.7 while small consortia had
a [lower final rate](small-consortia-decline.md). That run does not separate the decay from the decline that release 0.6.0 also has.

**Cause.** Release 0.6.0 has no [weight decay](../weight-decay.md), so its gain grows without limit. In simulations of eight banks it was 6 to 26 times the decay's limit
after 1,000 versions. The decay then removes most of it in 20 versions. All banks restore the shared patterns at once, but one bank restores its own slowly.

**Failed attempt.** A decay that fades above twice the limit. Means of four simulations of eight banks, which enable the decay after about 660 versions:

| Decay | That category's recall, first 300 s | 1,200 to 2,400 s | That bank's AUPRC, 1,200 to 2,400 s |
|---|---|---|---|
| None | 40 | 30 | 14 |
| The present one | 24 | 37 | 17 |
| Times (2 limit / gain)^1.5 | 43 | 39 | 17 |
| Times (2 limit / gain)^3 | 39 | 28 | 15 |

The first form only postponed the fall: on one seed, recall was 8 in the next 300 s, against 53 without the decay. The second keeps the old model's memorized frauds.
Both let a model escape the decay once its gain is high. That recall also varies between 12 and 95 under release 0.6.0 itself, so these runs cannot show a small gain.

**Test.** `test_model_that_was_trained_without_decay_keeps_a_category_of_one_bank` in `tests/fraud/test_weight_decay.py` is expected to fail. Recall is 10% to 47% with
three OpenBLAS kernels, and 100% without the decay.
