# A CSV preamble that filled its row was refused

**Found by** an independent tester of the input files (a model). Release 0.6.0 reads such files.

**Symptom.** `HDR,BANK01,20270108,20270108120000` or `First Bank, 1 Main St, London,` above the header was an error. Its first remedy, moving the header to the top,
made the preamble a record.

**Cause.** The [check of rows above the header](records-were-dropped-as-titles.md) refused a row with three values by its form alone. A row with one field
fewer than the header counted as a labelled record although it had no label.

**Fix.** An invalid number, timestamp or required label makes any such row a title. In a short row, the last field stands for the label. The error advises
moving a record and deleting any other row.

**Cost.** A record that is both above the header and invalid is skipped, with a warning only where labels are not read.

**Still refused.** `volary score` reads no labels, so a preamble whose fields are valid for their columns cannot be told from a record. `HDR` could be a merchant.
The label column does not decide it, because a file to be scored may hold any placeholder there.

**Test.** The tests of a preamble in `tests/fraud/test_score_output.py`.
