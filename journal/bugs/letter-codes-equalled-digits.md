# The codes T and F equalled 1 and 0

**Found by** a review of the known limits, and reproduced by an independent tester of the data connectors (both models).

**Symptom.** In a column with the codes `T`, `F`, `1` and `0`, the model saw two categories.

**Cause.** PostgreSQL's booleans `t` and `f` were mapped after the conversion to lower case.

**Fix.** Three equalities were promised: `T` with `t`, `t` with true, and true with `1`. One must go. PostgreSQL needs
the second, and MySQL, SQLite and ONNX callers the third. Category format 3 therefore maps only the lower-case letters
unless `boolean_letters` is set. A successor now inherits that setting, which it used to reset.

**Cost.** Without the setting, `t` and `T` are different categories, as are `f` and `F`. A column with the lower-case
codes `f` and `0` needs `boolean_letters = false`.

**Test.** `test_letter_codes_differ_from_digits` and `test_successor_inherits_the_category_settings_or_adopts_a_format`.
