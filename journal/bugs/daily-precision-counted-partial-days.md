# `compare` gave partial days a whole day's alerts

**Found by** an independent tester of the reports (a model), in release 0.8.0.

**Symptom.** The precision at 100 a day was 0.445 instead of 0.630 for one local day at UTC+9, and 0.345 instead of 0.591 for a week with five late postings.

**Cause.** Every day of UTC that had a record got all alerts and the same weight.

**Fix.** Days are weighted by their alerts. One with under a tenth of the usual records is left out. The first and the last get the share of the alerts that their hours have of all records.
Carrying each column's zone through the reader was rejected: Unix times have none, and whole days of UTC estimate the same precision.

**Test.** `test_partial_days_and_stray_records_do_not_lower_the_daily_precision` in `tests/evaluation/test_comparison.py`.
