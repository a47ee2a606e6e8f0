# The `model` file of another consortium was returned as a version

**Found by** an independent tester of the SDK's fixes (a model).

**Symptom.** A new trainer was given the `model` file of an earlier consortium with the same tensors. At head 2, `synchronize()` returned version 6 with
that file's parameters, and the next call waited. A file from below the head raised `ForkError` at every start.

**Cause.** The version and hash in the file were compared with the chain only if release 0.6.0 or earlier had written it.

**Fix.** Every start compares them, and otherwise warns and downloads the model. Replicas that have not indexed the version yet are asked again, since a
wrongly forgotten position costs a whole download. Naming the genesis in the file would not do, because consortia with the same name and version 0 share it.

**Cost.** One manifest request per start behind the head. A checkpoint that the chain lacks no longer raises `ForkError`. The saved signed head, which the
trainer presents to the store, remains the evidence of a fork.

**Test.** `tests/trainer/test_copied_model.py`.
