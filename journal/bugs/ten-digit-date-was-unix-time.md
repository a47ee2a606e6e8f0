# A ten-digit date was read as Unix seconds

**Found by** a review of the known limits, and reproduced by an independent tester of the data connectors (both models).

**Symptom.** YYMMDDhhmm of 2013 to 2019, and DDMMYYhhmm of the 13th to the 19th of any month, gave wrong hours without
an error.

**Cause.** Every number within the Unix times of 2010 to 2033 was taken for one.

**Fix.** A value that is also a valid YYMMDDhhmm, DDMMYYhhmm (to 2032) or DDMMhhmmss is an error that names
`timestamp_format`. The test is on each value alone. `Scorer` must not fail on a share of a service's
requests, so there a number is a Unix time by default, and only text is refused.

**Cost.** Files with Unix seconds from certain months, such as November 2023 to April 2024 or January to June 2027, need
`timestamp_format = "unix"`.

**Test.** `test_ten_digit_date_is_never_a_unix_time`.
