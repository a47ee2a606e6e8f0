# A trigger overflowed float16 features

**Found by** a model's review of the defence, and reproduced by the test below.

**Symptom.** `augment_batch` wrote infinity into a float16 batch, and the score function received it too.

**Cause.** The searches try outliers up to half a column's range beyond its extremes, in float64. Above 65,504 the cast overflows.

**Fix.** Both casts limit a finite number to the range of the array's type. No cost or format changes.

**Test.** `test_trigger_beyond_the_range_of_float16_stays_finite` in `tests/evaluation/test_defence.py`.
