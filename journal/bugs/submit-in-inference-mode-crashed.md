# A submit in inference mode crashed the next forward pass

**Found by** an independent tester of the SDK's fixes (a model), against a real store.

**Symptom.** After a scaler's second fit and a submit under `torch.inference_mode()`, the next step raised "Inplace update to inference tensor".

**Cause.** The submit created new counts of the input columns in the caller's mode, and the forward hook updates them in place.

**Fix.** They are created with inference mode off.

**Test.** `test_one_hot_layer_stays_guarded_after_its_scale_changes[True]`.
