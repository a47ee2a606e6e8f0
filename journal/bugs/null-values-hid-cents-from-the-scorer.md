# A few null values hid amounts in cents from `Scorer`

**Found by** an independent tester of the fixes to the split and the scorer (a model), before their release.

**Symptom.** With 2% null amounts, half of the single records in cents were scored.

**Cause.** 100 records had 98 values, too few to check, and no check counted as a fit.

**Fix.** Each column has its own window of values, and only 100 values that fit end its refusal. Once 100 records in a row lack the column, calls without it are scored.

**Test.** `test_null_values_do_not_interrupt_the_refusal_of_cents`.
