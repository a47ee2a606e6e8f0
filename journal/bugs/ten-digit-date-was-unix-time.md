# A ten-digit date was read as Unix seconds

**Found by** a review of the known limits, and reproduced by an independent tester of the data connectors (both models).

**Symptom.** YYMMDDhhmm of 2013 to 2019, and DDMMYYhhmm of the 13th to the 19th of any month, gave wrong hours without
an error.

**Cause.** Every number within the Unix times of 2010 to 2033 was taken for one.

**First fix, replaced.** Each value that was also a valid date was an error. A review (a model) noticed that this fails by
the calendar: a tenth of the Unix seconds of 26 January to 14 June 2027 read as dates, so files that work in January would
stop trainers and scoring in February. Release 0.6.0 documents Unix times without an option, and never ten-digit dates.

**No complete fix exists.** A file whose only record has `1803151230` is the same file at a bank with Unix seconds and at
one with dates. Reading it misreads the second bank, and refusing it stops the first during those months. The schema
records only that a column is a timestamp, and cannot record more, because banks export differently.

| Design | Why not |
|---|---|
| Require `timestamp_format` for all ten-digit values | Fails at the upgrade instead of by the calendar, but for every bank with Unix seconds, and 0.6.0 does not know the value `unix` |
| Compare with the clock or the file's time | The same file would be read on one day and refused on another |
| `Scorer` counts the values of all its calls | The first 99 dates would still be misread, and a service with rounded Unix seconds would fail depending on its earlier requests and its last restart |
| `Scorer` refuses only dates whose hour differs from that of the Unix time | The two readings almost never agree, so this is the first fix again |
| One value that is no date proves Unix seconds | One invalid date would turn a column of dates into Unix times |
| Multiples of 60 are rounded Unix seconds | `1803150000`, `1803150300` and `1803150600` are five minutes apart, or three hours as dates. The midnight `1803081600` is also 16:00 on 8 March 2018 |

**Fix.** Ten digits always mean Unix seconds, so no value's meaning depends on other rows. The other rows decide only whether
the input is refused: it is if 90% of a column's distinct ten-digit values are YYMMDDhhmm, DDMMYYhhmm (to 2032) or DDMMhhmmss.
A date ends in 00 to 59, and so do at most 75% of any 100 or more consecutive seconds. A file with 100 distinct values is
judged alone. Smaller files, such as Hive partitions, are judged with the other files of the path.

The case that cannot be decided goes two ways:

- A path with few distinct values that all read as dates is an error, because a batch job can be repeated with the option.
  Rounded Unix seconds reach this case with any number of records.
- `Scorer` reads fewer than 100 values as Unix seconds, as 0.6.0 did, since a service would otherwise start to fail on a
  tenth of its payments. A service that sends dates cannot run without `timestamp_format` anyway: YYMMDDhhmm since 2020 is
  refused, and DDMMYYhhmm on all days but the 13th to the 19th.

**Refusing every ambiguous case, tried and withdrawn.** Each file was judged alone, and a `Scorer` refused date-like values until
one of its calls had shown a Unix time. An independent test (by a model) showed the cost: from 26 January 2027 a restarted service would
refuse its first payments in runs of up to a minute or more, and one partition with a few records would stop a trainer whose other files hold Unix seconds.
The documented meaning of ten digits is Unix seconds, so neither is a guess. Two parts were kept. A `Scorer` refuses IBM dates at once, since as
Unix times they are before 2015. And it judges its first 100 distinct values together, which limits a misread stream of dates to 99 scores. Unix seconds
in steps of 1 s to a day do not reach that refusal.

**Cost.** Those two cases. Dates that are mixed into
a column of Unix seconds, or are in a small file beside files of Unix seconds, are misread; no option reads such a mix.
A text column takes one more pass of a regular expression.

**Test.** `tests/fraud/test_ten_digit_dates.py` and `test_ten_digit_date_is_never_a_unix_time`.
