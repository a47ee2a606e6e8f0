# A submit without work cancelled real updates

**Found by** an independent tester of the rule (a model).

**Symptom.** When three of four trainers were idle, the real update's scale fell to 0.02, 0.0004 and 0.000009 in three versions.

**Cause.** An idle submit sent the residual of earlier updates. Those tiny norms were the majority, and set the bounds.

**Fix.** The SDK withholds the residual unless a trained tensor has changed. That also covers a loop that changes only state, and an
empty update that was returned unmerged. The rule [bounds the remaining updates](empty-updates-remove-bounds.md) by earlier buffers.

**Cost.** The residual waits for the next real update, and may expire. A trainer of release 0.6.0 still sends it.

**Tests.** `tests/trainer/test_idle_submits.py`. `test_residual_decays_once_per_update` read the residual through idle submits, and
now adds work before each.
