# `sign` gave up the best version without a message

**Found by** an independent tester of the restore (a model), on real processes.

**Symptom.** A chunk of the best version's snapshot returned `EIO` during `prepare`. `sign` exited with 0 and listed no loss, and `export --best` then wrote another version.

**Cause.** The best version was not among the losses, and only a loss makes `sign` look for unreadable files.

**Fix.** It is printed as lost, so a read error now fails the command. `store backup` fails without it too, as it does without a pin.

**Test.** `test_best_version_survives_unless_it_is_lost` in `tests/operations/test_restore.py`.
