# A rewind found no version behind more than 1,024 lost numbers

- **Found by** an independent tester of the recovery fixes (a model), by reading. It needs the loss of the head's record just after a recovery.
- **Cause.** The candidates were the last 1,024 versions, and a lost number is none. The store stayed down.
- **Fix.** They are the last 1,024 of each of the two newest ranges that are not lost.
- **Test.** `test_head_moves_back_across_more_lost_numbers_than_are_checked`.
