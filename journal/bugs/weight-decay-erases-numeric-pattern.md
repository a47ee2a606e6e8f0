# The weight decay erased a numeric pattern of one bank

**Found by** an independent tester of the fixes (a model), on real processes. Release 0.6.0 does not have this bug.

**Symptom.** Eight honest banks of 200,000 records run `volary train` with the defaults. At one of them, 2% of the records have an outlier in a numeric
column, and about 30% of those are frauds. That bank's AUPRC stays about 11 points lower than before the [weight decay](../weight-decay.md), and does not rise
with time. The other banks are unaffected.

| Trainers, all under the current rule | Final AUPRC of that bank, three seeds |
|---|---|
| With the weight decay | 15.1, 16.0, 14.7 |
| Without it | 26.4, 27.7, 26.6 |

An upgrade also erases such a pattern. In one run, the bank had 26.6 under 0.6.0, 18.4 with half of the trainers upgraded, and 18.0 with all. That run raised
`regression` alarms.

**Cause.** Every trainer shrinks the dense weights in every step, and only one bank's gradients restore those of its pattern. The rule limits that bank's
update to the typical norm. The decay is meant to remove what few trainers support, and cannot tell a true pattern from an attacker's. Both layers' decays
contribute, the second more. The tuning runs measured only pooled AUPRC.

**Fix.** The weights of numeric features never decay. The others decay only while the network's gain is above a limit, and more than 12 trainers
share the decay of 12. The [bound on rare entries](attackers-outvote-one-bank.md) now covers the dense matrices, in which the decay had opposed attackers.
[The decay's page](../weight-decay.md#the-second-design) has the failed attempts and the simulations.

That bank's AUPRC on real processes, at about version 410. The tester's script was not kept, so these are 16 banks with six numeric columns and an outlier of 4 deviations:

| Code | Three seeds |
|---|---|
| Before the fix | 23.3, 22.5, 23.5 |
| After it | 24.5, 25.3, 27.4 |
| Release 0.6.0 | 25.7, 25.7, 26.2 |

**Cost.** [Late false labels](late-false-labels.md) cost more again, and so does [memorization at tiny banks](small-consortia-decline.md).
A [category of one bank](bank-with-own-pattern.md) is learned more slowly.

**Tests.** `test_numeric_pattern_of_one_bank_is_learned` in `tests/testbed/test_honest_runs.py`, and `tests/fraud/test_weight_decay.py`.
