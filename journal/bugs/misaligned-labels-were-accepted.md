# Misaligned labels were accepted at a bank with few frauds

**Found by** earlier tests of this project (by a model), which left it as a known issue.

**Symptom.** With 15 held-out frauds or fewer, `adapt` and `follow` accepted one in seven data sets whose labels belonged to other records, and lost up to 40 points.

**Cause.** Only the holdout was tested, and [no threshold separates so few frauds from chance](../adaptation.md#misaligned-labels-with-few-frauds). The training records have three to nine times as many.

**Fix.** Below 50 held-out frauds, the same likelihood test must also pass on all records, for the shared version or else for trees in five folds. A further fold stops each training, since stopping on the tested fold would favour chance. On 16 synthetic banks with 36 frauds, no true labels were refused, with or without a trained version. All 64 reversed or shifted data sets of the test are refused. A shared version that has memorized the wrong labels would pass the new test, and leave the old one.

**Cost.** Up to 2 s of CPU time at such a bank, if the shared version does not predict its labels.

**Test.** `test_misaligned_labels_of_few_frauds_are_refused` and `test_few_frauds_of_an_unknown_pattern_are_not_taken_for_misaligned_labels` in `tests/fraud/test_adaptation.py`.
