# The total below a CSV file's records got a score

**Found by** an independent tester of the input files (a model). Release 0.6.0 has it too.

**Symptom.** `volary score` gave `Total,,1200.30` a score like a payment. Training refuses the row for its missing label.

**Cause.** Every valid row below the header was a record.

**Fix.** Where labels are not read, the last row is skipped with a warning if its first value is a word for a total, and each other value
is the sum of a numeric feature column. One such column must have at least two other values. Neither sign suffices: Total is a merchant, and 10, 20 and 30 are three payments.

The first version needed only one sum. An independent tester of the clients (a model) showed that it dropped a complete record of the merchant Total,
whose count of chargebacks was 2 below two others of 1.

The row may also hold the record count, and a word for a trailer such as `TRL` or `EOF` needs no sum. `TRL` is also a currency, and a count can equal an
amount or a row's ID. So these forms need one more sign: the word is no feature's value and is below a value with a digit, or the count is below an ID such as `t3`.

**Rejected designs.** An error would stop the jobs that 0.6.0 ran, although the extra score is the last one of its file. Skipping a row of sums without
the word would drop sparse records, and a payment without a score is worse than a total with one.

**Still open.** A total without such a word or with any other value, like `,,1200.30` or `TRL,3,20270108`, is a valid sparse record and gets a score.

**Test.** The last four tests of `tests/fraud/test_score_output.py`. The open case is expected to fail.
