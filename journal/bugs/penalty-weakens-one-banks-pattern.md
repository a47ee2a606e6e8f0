# The L1 penalty weakens one bank's pattern across many columns (open)

**Found by** an independent tester of the [penalty](few-frauds-were-memorized.md#the-penalty-is-the-default) (a model), on real processes.

**How it showed.** Four banks had 150 frauds each, and one had 60 more that were shifted in 12 numeric columns. At version 100 that pattern's AUPRC was lower with the penalty in 6 of 6 pairs of runs, by 6 to 27 points,
while the overall AUPRC was 4 to 10 points higher. `volary adapt` restored the pattern in two of five.

**Cause, probably.** Such a pattern needs many small weights, as a memorized fraud does. All four banks shrink them, and one supports them.

**Why it is open.** The penalty already spares the hidden units that a trainer hardly uses, which was the fix for an earlier loss of this kind. No further fix was tried.
Undoing the penalty would restore the pattern, and with it a decline of the whole model by 7 to 11 points, which is the worse bug.

**Test.** `test_l1_penalty_keeps_a_pattern_of_one_bank_that_spans_many_columns` is expected to fail, with a loss of 4.7 points against a limit of 2. Its seed was chosen to show the loss:
two others lose 1.5 and 2.3, and with a larger shift the three change by -6.8 to +6.9.
