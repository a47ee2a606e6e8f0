# With a read-only key directory, a successor spent the budget again

**Found by** the developer of the ledger's copy (a model), and listed as a known issue with an expected failure.

**Symptom.** Under the systemd unit, a successor's trainer with another time column, or without the bank's own `[privacy]`, found no ledger.

**Cause.** The only copy that all models shared was beside the key.

**Fix.** If that write fails, the copy goes beside the state directory, named after the key and its directory. The member's ID was tried first, but `adapt` and `calibrate` look for the ledger without reading credentials. The unit keeps all state directories in one writable directory.

**Open.** A successor on another volume, as with the Helm chart. It cannot be told from a new trainer.

**Test.** `test_trainer_with_another_state_directory_keeps_the_policy_and_the_dates_of_its_key`.
