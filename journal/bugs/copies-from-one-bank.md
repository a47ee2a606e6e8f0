# Equal updates from one bank evaded the copy rule

**Found by** an independent tester of the rule (a model).

**Symptom.** Three equal updates from one bank each kept a whole norm budget, if no other bank had two updates in the buffer.

**Cause.** The usual distance within a bank was the median over the updates with such a pair, and the copies were most of those.

**Fix.** f attackers can set 2f nearest distances, by copying f others. A median now needs over 2f distances, and is at least the next
one. Otherwise pairs within a bank use the distance between banks.

**Cost.** Where few banks have two updates in a buffer, honest ones that are five times closer than usual partly share a budget.

**Test.** `test_equal_updates_of_one_bank_share_one_norm_budget` in `tests/aggregation/test_honest_majority.py`.
