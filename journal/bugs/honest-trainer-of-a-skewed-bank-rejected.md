# An honest trainer of a non-IID bank has many updates rejected (open)

**Found by** an independent tester of the rule's fixes (a model).

**Symptom.** Twelve SDK trainers of six non-IID banks trained a small network by SGD, with no attacker. In two runs, one trainer lost
32% of its updates as `opposed`, and in a similar third run 61%, which left its bank 66% of its weight. With IID banks, no mean weight was
below 0.97. Release 0.6.0 also fails. The effect on accuracy was not measured.

**Cause.** Not isolated. The rejections resemble a suspension of 50 rounds, which is what remains of
[the earlier fault](honest-trainers-suspended.md).

**Fix.** None was attempted.

**Test.** `test_no_honest_trainer_has_a_tenth_of_its_updates_rejected` in `tests/aggregation/test_open_rule_faults.py` is expected to fail.
One of its 30 trainers loses 46% of its updates. Of 28 seeds, only this one exceeded 10%. With 12 trainers, none of 16 seeds did.
So the test shows the same symptom, but may not have the same cause.
