# Setting the option that an error named held out trained records (partly open)

**Found by** an independent tester of the clients (a model).

**Symptom.** Nine tenths of the holdout had been trained on after each of these steps, and some of it after a stray quotation mark led to an empty `quote_character`:

| Trained with | Refusal | New option |
|---|---|---|
| `12.500` read as 12.5 | The file gets `1.250.000` | `decimal_mark = ","` |
| 0.6.0, `"12,500"` read as 12500 | The upgrade finds it ambiguous | `decimal_mark = ","` |
| 0.6.0, milliseconds read as `unix_s` | The upgrade finds times after 9999 | `timestamp_format = "unix"` |

**Cause.** For a [refused file](refused-file-emptied-the-holdout.md), no `decimal_mark`, the default quoting and the escape options were taken never to misread
a record. A split of 0.6.0 was taken to have had the present `decimal_mark` and time unit.

**Fix.** After any change of those options, a refused file keeps only its recorded holdout. For a split of 0.6.0, the files are also read as that release read them
without `decimal_mark`. The wrong units are tried against its [count of held-out frauds](encoding-changed-during-the-upgrade.md). The first start also saves its
options as `holdout_split.first_options` until it succeeds. If it is refused and they are corrected, they count as options that 0.6.0 may have had.

**Cost.** New records in a file that needs such an option count as trained. With `decimal_mark` set, the first start after the upgrade makes twice the passes over the files.

**Still open.** Without a usable count, a unit that is corrected before the first start is not noticed, and a bank that already had `decimal_mark = ","` for a file whose numbers are all ambiguous
loses nine tenths of its holdout. Assuming a wrong unit without the count was rejected, since every bank with Unix times would lose as much.

**Test.** `test_misread_file_with_an_invalid_last_row_holds_out_no_trained_record` and the four tests from `test_decimal_mark_that_a_refusal_requires_holds_out_no_trained_record` on in `tests/fraud/test_local_data.py`.
Their open cases are expected to fail.
