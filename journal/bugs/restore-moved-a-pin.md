# A restore moved a pin to another model

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** A reverted store committed a pinned number again, and was restored. `sign` listed the pin as kept, and its export had other parameters.

**Cause.** The admin's log held only the pin's number.

**Fix.** `pin` saves the manifest's hash, which `sign` and `merge` compare. A pin of 0.8.0 has none, and counts as lost if its number is withdrawn. A ledger's pin counts only up to that ledger's common ancestor with the selected chain,
and the pins of every ledger are now considered. A saved rollback must restore the same version, under a number that is not withdrawn. An earlier epoch's first version is no longer reported as a lost rollback: repeating it would have undone the restore.

**Tests.** `test_pin_is_not_moved_to_another_version_with_its_number` and `test_first_version_of_an_abandoned_epoch_is_no_lost_rollback` in `tests/operations/test_restore_selection.py`.
