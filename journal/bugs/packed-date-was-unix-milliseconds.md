# Packed dates were read as Unix milliseconds

**Found by** an independent tester of the file connectors (a model).

**Symptom.** IBM's CYYMMDDhhmmss of 2027, such as `1270301223015`, gave wrong hours without an error. So did a spreadsheet's `1.70933E+12` with `unix_ms`,
and Unix seconds with `spreadsheet`. A format with `à` or Hangul matched no value.

**Cause.** The [check for dates](ten-digit-date-was-unix-time.md) covered only ten digits. The stated units had no other checks, and only the values were
normalized to NFKD.

**Fix.** The check also counts values of 13 and 16 digits. The rounded notation and days after 9999 are errors, and the format is normalized too.

**Still open.** As with ten digits, `Scorer` recognizes such dates only in a call with 100 of them. `unix_ms` accepts Unix seconds, which are valid offsets from another epoch.

**Cost.** An input with a few Unix milliseconds of 2010 to 2014 that all read as dates needs `timestamp_format`. That is under one value in a hundred.

**Test.** The last tests of `tests/fraud/test_ten_digit_dates.py` and of `tests/fraud/test_column_types.py`.
