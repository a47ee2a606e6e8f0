# `Scorer` accepted amounts in cents, one record at a time

**Found by** an independent tester who did a bank's work (a model), in release 0.8.0.

**Symptom.** 47% of 5,000 single calls exceeded the threshold for 1%, with no error.

**Cause.** The range check needs 100 values, and nothing was kept across calls.

**Fix.** Small calls are judged together after every 100 records. A misfit refuses every call until 100 records fit. Once 1,000 have fitted, a misfit is logged as an error instead:
a burst of card tests has the same statistics as a wrong unit, and must not stop a running service's authorizations.

**Still open.** The first 99 records, and ONNX, are not checked.

**Test.** The last two tests of `tests/fraud/test_range_check.py`.
