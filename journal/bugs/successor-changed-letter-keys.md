# A successor of category format 3 changed the keys of `T` and `F`

**Found by** an independent tester of the file connectors (a model).

**Symptom.** After the documented step from format 2 to 3, a model with a T/F column changed nearly every score and its whole holdout, with no message.

**Cause.** The successor copied the unset `boolean_letters`, which means true in format 2, and lower case only in format 3.

**Fix.** It inherits true in that case. `create-successor` also reports any change of the two settings that determine the keys.

**Cost.** To keep the codes `T` and `F` apart from `1` and `0`, such a successor needs `boolean_letters = false`.

**Test.** `test_successor_inherits_the_category_settings_or_adopts_a_format` and `test_changed_keys_are_reported`.
