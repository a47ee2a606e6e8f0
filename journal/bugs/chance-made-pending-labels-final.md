# One refresh made pending labels final

**Found by** an independent tester of the fixes to the split and the scorer (a model), before their release.

**Symptom.** At a bank with 1.3 frauds a day, whose labels had been late for eight months, one refresh moved the holdout 105 days into pending labels.

**Cause.** A deficit of frauds that was just not significant counted as the return of the usual rate, and the waiver of the default period never expired.

**Fix.** After a deficit, the last 7 and 30 days must both have 80% of the expected frauds. A deficit that lasts 120 days ends the waiver.

**Cost.** After a quiet week, the holdout can stay in place for up to 30 days.

**Test.** `test_insignificant_deficit_does_not_make_pending_labels_final` and `test_deficit_that_lasts_for_the_default_period_ends_the_waiver`.
