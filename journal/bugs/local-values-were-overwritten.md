# A bank's class weight was replaced, and Flower clamped a bias

**Found by** an independent tester of the integrations (a model), on real processes.

**Symptom.** A bank with `pos_weight` 500 trained with the founder's 20. In a Flower client, 8 of 16 entries of a LayerNorm's bias became 1e-12 without any training.

**Cause.** PyTorch registers a loss's weights as persistent buffers, which were shared. Flower's arrays have no names, and two vectors before an integer scalar passed for BatchNorm's statistics.

**Fix.** The floating-point buffers of loss modules stay local, also in a consortium whose version 0 has them. A negative variance raises an error before anything is clamped, and `variance_indices` names the variances.

**Limit.** A Flower client keeps its own weight too, but version 0 is written from unnamed arrays, and so shows the founder's.

**Tests.** `test_class_weight_stays_local`, and the tests of variances in `tests/integrations/test_flower.py`.
