# A Flower client with a global module sent its private layer

**Found by** an independent tester of the clients (a model), against a real store.

**Symptom.** All 7 entries of a private layer and 20 of 20 single-fraud one-hot columns reached the head, without a warning.

**Cause.** Of a module that is neither an attribute nor `module`, only embedding layers were noticed.

**Fix.** The update is refused if the arrays that match no known parameter have all shapes of a private layer that `fit` has called.

**Open.** One-hot columns are still sent, now with a warning that names the remedy. An error would stop every such client with a rare flag.

**Test.** `test_flower_client_with_an_unknown_module_is_refused_or_warned`.
