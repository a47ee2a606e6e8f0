# The total below a CSV file's records got a score

**Found by** an independent tester of the input files (a model). Release 0.6.0 has it too.

**Symptom.** `volary score` gave `Total,,1200.30` a score like a payment. Training refuses the row for its missing label.

**Cause.** Every valid row below the header was a record.

**Fix.** Where labels are not read, the last row is skipped with a warning if its first value is a word for a total, and one of its numbers
is the sum of its column, which has at least two other values. Neither sign suffices: Total is a merchant, and 10, 20 and 30 are three payments.

**Rejected design.** An error would stop the jobs that 0.6.0 ran, although the extra score is the last one of its file.

**Still open.** A total without such a word or without such a sum, like `,,1200.30` or `TRL,3,`, is a valid sparse record and gets a score.

**Test.** The last two tests of `tests/fraud/test_score_output.py`. One case is expected to fail.
