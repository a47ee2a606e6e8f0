# A change of `decimal_categories` held out trained records

**Found by** an independent tester of the fixes to the data connectors (a model).

**Symptom.** After an upgrade with `decimal_categories = "number"`, 7% of the records that the trainer had trained on
were held out.

**Cause.** The option changes category keys, and so the fingerprints, but only a change of the fraction was noticed.

**Fix.** `holdout_split` records the option. When it changes, the trainer reads its files with both settings, and
excludes the records that the old split trained on. `volary calibrate` refuses a setting that differs from the split's.

**Cost.** Two more passes over the files at that start. Of the records whose keys change, 1% remain held out. The file
has one more field, which 0.6.0 ignores, and whose absence means `text`.

**Test.** `test_change_of_decimal_categories_holds_out_no_trained_record` and
`test_calibration_refuses_a_split_with_other_category_keys`.
