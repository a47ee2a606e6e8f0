# `follow` deployed a blend with version 0

**Found by** an independent tester who did a bank's work (a model), in release 0.8.0. The manual had warned of it.

**Symptom.** Before any training, `follow` promoted a model that was 4 to 8 points below the bank's own LightGBM on the ULB data.

**Cause.** Random weights flag outliers. Those were frauds in the holdout, so the blend gave them weight.

**Fix.** A version that has the seed's weights gets no weight in `adapt` and `follow`, which warn. The result ranks like the bank's own trees.
Refusing it would leave a new consortium's banks without a model, although their trees are sound.

**Still open.** A version after very few rounds is not recognized.

**Test.** `test_untrained_version_has_no_weight` in `tests/fraud/test_adaptation.py`.
