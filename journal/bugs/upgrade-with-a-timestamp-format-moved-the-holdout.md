# The upgrade held out trained records if 0.6.0 had a `timestamp_format`

**Found by** an independent tester of the clients (a model).

**Symptom.** A trainer with `timestamp_format = "%Y%m%d%H%M"` was upgraded with `escape_scope = "quoted"` or `decimal_categories = "number"`. Most of its holdout had been trained on.

**Cause.** A split of 0.6.0 was [assumed](read-option-moved-the-holdout.md) to have had no `timestamp_format`. Those options refused the file, which then kept its split, although the other option changed its keys.

**Fix.** The files are compared under both assumptions, and a record stays held out only if neither gave it to training.

**Cost.** Two more passes at the first start after the upgrade, if `timestamp_format` is set.

**Test.** `test_upgrade_with_an_unchanged_timestamp_format_holds_out_no_trained_record` in `tests/fraud/test_local_data.py`.
