# The weight decay erases a numeric pattern of one bank (open)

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

**Why the decay stays for now.** Without it, late false labels from the largest trainers cost 30 points on a tuning seed instead of 3, and small consortia
[decline](small-consortia-decline.md) faster. No replacement has been tested on real processes.

**Test.** `test_numeric_pattern_of_one_bank_is_learned` in `tests/testbed/test_honest_runs.py` is expected to fail. It requires 60% recall on the pattern.
With three OpenBLAS kernels and three batch seeds, recall is 11% to 24%, and 87% to 91% without the decay.
