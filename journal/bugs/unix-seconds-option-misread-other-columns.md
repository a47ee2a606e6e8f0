# The remedy for ambiguous Unix seconds misread other columns

**Found by** an independent tester of the fixes to the data connectors (a model).

**Symptom.** The error about ten-digit dates advised `unix_s`. A second column in milliseconds was then read as seconds,
which changed over half of the scores, and one with ISO text was refused. `Scorer` refused such seconds as text or
`Decimal`.

**Cause.** `timestamp_format` applies to every column and file, and a stated unit had no range check.

**Fix.** The error now names `unix`, which only waives the test for a date and detects everything else per value. A
stated unit refuses times after 9999. `Scorer` takes `timestamp_format`, and treats a `Decimal` like other numbers.

**Cost.** Release 0.6.0 does not know the value `unix`. Only [inputs with few distinct times](ten-digit-date-was-unix-time.md) need it.

**Test.** `test_format_that_the_error_names_reads_every_other_column`,
`test_number_outside_the_range_of_the_stated_format_is_refused` and
`test_scorer_reads_unix_seconds_that_resemble_a_date`.
