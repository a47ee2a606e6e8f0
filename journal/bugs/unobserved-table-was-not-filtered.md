# A hand-written table without an observed call was not filtered

**Found by** an independent tester of the SDK's fixes (a model), on real processes.

**Symptom.** With `model.forward(...)` and a dense gradient, from large batches or a penalty, the 20 most changed rows were the 20 single frauds.

**Cause.** `forward` was wrapped only for a known table. A parameter that no score had been differentiated by passed if it had any gradient.

**Fix.** `forward` is wrapped at the first gradient of any unclassified parameter. One that changes although no observed score depends on it raises `InputError` if it has the shape of a table.

**Rejected.** Refusing every such parameter would stop each model without a fraud score that has a layer of its own.

**Open.** A small hand-written table with a dense gradient, in a loop without an observable call.

**Cost.** A tall matrix or long vector of the user's own layer needs `augment_batch` or `mark_public` in such a loop.

**Tests.** `test_hand_written_table_with_a_penalty_is_guarded_in_a_direct_call_of_forward` and `test_unobserved_table_with_a_penalty_is_refused`.
