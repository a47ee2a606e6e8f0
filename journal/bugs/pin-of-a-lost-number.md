# A pin that overlapped a recovery could name a lost number

- **Found by** the interleaving test, after branch points had shifted its random numbers.
- **Cause.** A pin request checked the lost ranges once, and then repeated its write after each lost comparison.
- **Fix.** Each attempt checks them. The write compares the control key, which changes with the ranges.
- **Test.** `test_no_schedule_violates_an_invariant` fails in 5 of its 2,000 schedules without the fix.
