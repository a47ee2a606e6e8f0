# The two halves of a pair were measured differently

**Found by** an independent tester of the evaluation (a model).

**Symptom.** Trainers that restarted with a corrected `legitimate_weight` raised a `regression` alarm for an unchanged model. With `mark_private` tensors that learn, a worse shared
version became the best.

**Cause.** The best version's AUPRC is reused while the holdout's ID stays. That ID covered only the features and labels.

**Fix.** It also covers the weight and the private tensors, and changes with the score function. The trainer then scores the earlier versions again, and the store keeps a report's own pair.

**Cost.** While private tensors train, an evaluation scores up to four versions instead of one, and keeps them in files. Other state that a score function reads is still not seen.

**Test.** `tests/evaluation/test_pair_identity.py`.
