# Banks' own privacy policies got the largest trainer rejected (partly fixed)

**Found by** an independent tester of the SDK (a model). Eight honest banks each set `[privacy]`, the roster had no policy, and one had 20 times the others' records. It kept 17% to 30% of its weight, and a third to a half of its updates were rejected.

**Cause.** The model oscillates, and the [turn test](../repayment.md) excuses a turn that most trainers share. The others' noise hides theirs, so only the least noisy trainer turns. The test was off only under a policy in the roster.

**Fix.** Under rule version 9, no turn counts while the typical trainer's mean direction is no longer than that of noise. On real processes that norm was 0.31 to 0.35. In five simulations without privacy,
with an attack, it was 0.44 to 0.77 from the seventh round on. The threshold is 0.36, and f trainers cannot set the interquartile mean.

**Rejected:** a mark in the roster, which the tester suggested. It needs a new field and command, and refuses configurations that work today.

**Result.** The tester's script, one run each: a mean weight of 0.30 with 43 of 150 updates rejected before, and 0.79 with 10 of 139 after. That equals the 0.75 to 0.85 under a policy in the roster.
The reversal and the dominance take the rest, which is open.

**Cost.** A consortium whose honest updates are mostly noise for another reason has no turn test either.

**Test.** `test_turn_counts_only_if_most_updates_are_more_than_noise` in `tests/aggregation/test_penalty.py`.
