# `Scorer` refused ordinary records after a warm-up

**Found by** an independent tester of the fixes to the split and the scorer (a model), before their release.

**Symptom.** After one payment of 1.00 had been scored 100 times, the next 99 ordinary records raised `InputError`.

**Cause.** Repeated values counted as independent evidence of a unit.

**Fix.** A refusal also needs ten or more distinct values that do not fit. Otherwise the misfit is logged.

**Rejected.** Judging only the distinct values would refuse a column that is nearly always zero. Refusing only values outside the sample's range would score the small amounts in cents.

**Still open.** If a new `Scorer`'s first records are card tests with ten or more different tiny amounts, it refuses calls until 100 values fit.

**Test.** `test_repeated_value_of_a_warm_up_refuses_no_record`.
