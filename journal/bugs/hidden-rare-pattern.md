# Attackers hide a fraud pattern that few trainers hold (open)

**Found by** the project's [robustness measurements](../backdoor.md).

**Symptom.** On `clusters` with 40 trainers, of which 8 hold the pattern, `backdoor` lowers its recall from 78 to 49, and AUPRC by 2.7 points.

**Cause.** Only the holders contradict the attackers' labels, and the other trainers have no record on which they could measure the harm.

**Failed attempts.** The figures above are with the [new trigger search](trigger-defence-is-partial.md). It cannot help, because the pattern's
own values hide it and no trigger is added. [Earlier attempts](../backdoor.md) were oversampling, which cost honest runs 1.3 to 5.6 points
of AUPRC, a larger copy distance, and larger updates by the holders.

**Test.** `test_attackers_do_not_hide_a_pattern_that_few_trainers_hold` in `tests/testbed/test_simulator.py`, which is expected to fail.
