# A pin stayed listed after its number was withdrawn

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After a recovery, an admin pinned a new version. A trainer then returned with a higher lost version, which withdrew that number. Status still
listed the pin, `export` refused it, and `store recover` reported no loss.

**Cause.** Only a rewind of the head removed pins.

**Fix.** The ledger's view omits pins of lost numbers, as it omits their evaluations. A lost range only grows, so no pin returns.

**Test.** `test_pin_of_a_number_that_a_late_witness_withdraws_is_reported` in `tests/operations/test_recovery.py`.
