# A pin after a restore deleted the proof of the loss

**Found by** two independent testers of the operator's tools (models).

**Symptom.** An admin pinned version 15, and the store was restored from version 5. No returning trainer had a lost head. The store passed
version 15, and the admin pinned another version. `store recover` then "restored" the pin of version 15, which exported other parameters.

**Cause.** `pin`, `rollback` and `reset-evaluation` replaced the admin's saved head without presenting it.

**Fix.** They present it first, like every other client. A store that has lost it halts, and the command fails with the advice to
run `store recover`.

**Not chosen.** Keeping every head for the recovery. The command would meanwhile pin or restore a reused number.

**Cost.** One more request per command. As with any witness, the store ignores a head whose signer its roster does not list.

**Test.** `test_command_after_a_restore_keeps_the_saved_head_that_proves_the_loss` in `tests/operations/test_recovery.py`.
