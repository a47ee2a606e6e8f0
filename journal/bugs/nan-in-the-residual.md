# A NaN stayed in the residual across restarts

**Found by** an independent tester of the SDK (a model).

**Symptom.** `synchronize()` saw a NaN, and the loop restored its own backup. Every `submit()` then failed, also after
each restart, although all parameters were finite.

**Cause.** A rebase adds the parameters to the residual's vector without a check, and each exit saved that vector.

**Fix.** Entries of the vector that are not finite become 0 before it is encoded or saved, which also repairs a file of
0.6.0. The base of such an entry becomes the version's value. A parameter that is still not finite remains an `InputError`.

**Cost.** One more pass over the model in each submit.

**Test.** `tests/trainer/test_divergence.py`.
