# Unix seconds under `unix_ms` were times of January 1970

**Found by** a review of the recorded faults (a model).

**Symptom.** Every record got a wrong hour, and so a wrong score. Months of records spanned hours, so the split was random.

**Cause.** Only a time after the year 9999 showed a wrong unit.

**Fix.** A time from the second day of 1970 to 2009 is an error if all such numbers of its batch are Unix times of 2010 to 2033 in another unit. A time column that is no feature then has its unit detected. The first day is exempt, since microseconds since midnight pass through that range.
Seconds under `unix_us` or `unix_ns` fall into 13 minutes of that day, so a file is refused if over 100 values all do. A `Scorer` has no such check, since live traffic passes through those minutes every night; that is an expected failure.
A case of `test_change_of_settings_holds_out_no_trained_record` relied on that misreading, and now misreads offsets in seconds as milliseconds.

**Cost.** Offsets in milliseconds are refused if a batch or a `Scorer`'s call has only those of days 15 to 23. An independent tester (a model) showed that with daily files; the error now says to give offsets in seconds.

**Test.** `test_unix_seconds_among_milliseconds_are_refused` and its neighbours in `tests/fraud/test_column_types.py`.
