# `volary calibrate` used trained records before the first start of 0.7.0

**Found by** an independent tester of the clients (a model), as a lead.

**Symptom.** After `timestamp_format` was set for the upgrade, and before the trainer's restart, most of the records of a calibration had been trained on.

**Cause.** A split of 0.6.0 records no read options, and the command took it to match any.

**Fix.** For such a split, the command computes the one that the trainer's next start will save. It does not write it.

**Cost.** The [passes over the files](encoding-changed-during-the-upgrade.md) of that start, for each calibration until then.

**Test.** `test_calibration_on_a_split_of_release_0_6_uses_no_trained_record` in `tests/fraud/test_scoring.py`.
