# `calibrate` refused a model that was adapted with default keys

**Found by** an independent tester of the fixes to the split and the scorer (a model), before their release.

**Symptom.** With a year of immediate labels and no key set, `calibrate` said that the output of `adapt` or of an observer's `follow` had trained on all of its frauds.

**Cause.** Without a trainer's file, the commands hold out the newest records, since the trainer may have waived the maturity period. They trained on everything older, including the holdout of a trainer that had not.

**Fix.** Their training records follow the earlier of the two windows, so they omit what either kind of trainer reserves.

**Cost.** Without `--trainer`, half of the records from the default window on do not train, and the others train without identifiers. Release 0.8.0 used none of the last 120 days.

**Test.** `test_model_that_was_adapted_without_the_trainer_can_be_calibrated_on_its_holdout`.
