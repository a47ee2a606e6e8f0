# The printed threshold flagged far more than its share

**Found by** an independent tester of the data connectors (a model).

**Symptom.** With tied scores, `score > threshold` flagged up to 29% of the legitimate records for a share of 1%.

**Cause.** The threshold was the tied score rounded to the nearest 1e-6, which is below it half of the time.

**Fix.** It is rounded up, after a margin of 2e-5 that covers the float32 differences between batch sizes and ONNX.
Rounding up alone would leave the ties within those differences. `recall` is measured at the printed threshold.

**Cost.** Frauds within the margin count as missed.

**Test.** `test_threshold_flags_at_most_its_share`.
