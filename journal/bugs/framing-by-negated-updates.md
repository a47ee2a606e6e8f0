# Attackers who read an update before the seal can get its author rejected (open)

**Found by** [a model's search for attacks](../independent-search.md), against rule version 6.

**Symptom.** Attackers who add the negation of an honest update to their own, in the same buffer, lower its author's weight to 0. The
weight returns when they stop.

**Cause.** The next update no longer opposes that buffer's mean, which is what a [negative response](../response-test.md) looks like.

**Failed attempts.** Counting an outlying cosine as 0, or as not measured, protects the author. Both also hid a plain sign flipper on
`payments` with 6 banks: the two attackers kept half of their weight instead of a tenth. An attacker could also stay just inside the
limit. Sign flipping needs no access to others' updates, so it was given priority.

**Test.** `test_attackers_that_negate_an_update_do_not_lower_its_authors_trust` in `tests/aggregation/test_response.py`, which is
expected to fail.
