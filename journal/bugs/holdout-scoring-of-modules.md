# Holdout scoring aborted DDP jobs, and left LoRA layers merged

**Found by** an independent tester of the clients (a model).

**Symptom.** With two ranks, `set_holdout` ended the job with a collective mismatch. Separately, a layer that merges its
adapter in `train(False)` stopped learning after the first scoring.

**Cause.** The default `score` was the DDP wrapper, whose forward pass broadcasts buffers, at one rank only. Scoring
called `eval()`, and afterwards only assigned the `training` flags.

**Fix.** The default is the module inside the wrapper. Modes are restored through `train()`. The trial call in
`set_holdout` restores the parameters too, so that merging and unmerging leaves no rounding error as work.

**Cost.** `set_holdout` briefly holds a copy of the model.

**Test.** `tests/trainer/test_pytorch_holdout.py`.
