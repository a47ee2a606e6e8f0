# The CSV category `-2,125` differed from the number -2.125

**Found by** an independent tester of the fixes to the data connectors (a model).

**Symptom.** It silently got the key of -2125.

**Cause.** The test for a possible thousands separator allowed no sign, and no padding but spaces.

**Fix.** A signed value with one comma before three digits is an error, like an unsigned one. `-2.125` is still read, as
the number that it spells.

**Cost.** A code -2125 must be saved without a separator.

**Test.** `test_csv_code_with_a_thousands_separator_names_its_cell`.
