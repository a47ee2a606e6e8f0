# The search for a table's reads broke a loop with Opacus's own engine

**Found by** an independent tester of the clients (a model), against a real store. Release 0.8.0 trained that model, since it had no guard for one-hot inputs.

**Symptom.** With `PrivacyEngine.make_private`, no policy and one flag in 0.5% of the records, the first `backward()` after a submit raised. So did a Flower client.

**Cause.** `submit()` differentiates scores in evaluation mode. Opacus's forward hooks skip such a call, but its backward hooks ran, and corrupted its counters.

**Fix.** These calls have no backward hooks of modules, and their assignments to attributes and buffers are undone, which also preserves a recurrent state.

**Same mistake.** With `grad_sample_mode="ew"`, the wrapper was called again, which Opacus refuses, and a stand-in for the weight became the table. The inner module is now called, and only a parameter is classified.
A one-hot layer is then recognized at the first submit, whose update has only its frequent columns, with a warning.

**Test.** `test_loop_with_the_privacy_engine_of_opacus_continues_after_an_update`, with an embedding and a one-hot layer in three modes.
