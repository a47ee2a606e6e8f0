# `adapt` and `follow` measured a large holdout on a uniform sample

**Found by** a developer (a model), while fixing [the same fault in the trainer](auprc-rested-on-ten-records.md).

**Symptom.** With 2 million held-out records and 0.1% frauds, the printed AUPRC of the shared version and of the trees was up to 1.8 points off in four samples. The blend, the calibration and `follow`'s comparison used the same sample.

**Cause.** The AUPRC depends on the few highest legitimate scores, of which a uniform sample of 200,000 has a tenth.

**Fix.** After the trees have trained, one pass scores every held-out record with them and with the shared version. A record is kept with the highest of three probabilities: those that its two ranks give it, as in the trainer, and the uniform one. So no other model is measured worse than before. The errors fell below 0.05 points. `follow` measures the deployed model on the same records. The adaptation of a PyTorch module does the same with all three components, after it has selected them on the uniform sample. With the limit lowered to 1,000 of 200,000 records, it had reported 88 points for a true 69.

**Cost.** 14 s of CPU time per million held-out records with 328 trees, on a busy core. Holdouts up to 200,000 legitimate records have no pass. For a PyTorch module, the pass scores each record with two copies of it.

**Test.** `test_figures_of_a_sampled_holdout_equal_those_of_all_its_records` in `tests/fraud/test_adaptation.py`, and `test_figure_of_a_validation_set_above_the_limit_is_that_of_all_its_records` in `tests/trainer/test_pytorch_adaptation.py`.
