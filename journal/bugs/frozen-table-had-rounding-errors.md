# A frozen table of a large model was refused

**Found by** an independent tester of the clients (a model), on real processes.

**Symptom.** Above 8M parameters, a bank that froze its lookup table got `InputError` from `submit()`: "it changes without requiring a gradient".

**Cause.** Such a model has no copy of its base. It adds the deltas, and recomputes the base when the residual expires, so rounding errors remain as work.

**Fix.** A guarded tensor that never had a gradient, or a numpy table without named rows, has no work if its change is within 1e-5 of its largest value.

**Not changed.** Other tensors can still send such entries of about 1e-8. Removing them would take several more passes over the model at each expiry.

**Tests.** `test_rounding_errors_of_a_frozen_table_are_no_work`, and its counterpart for numpy.
