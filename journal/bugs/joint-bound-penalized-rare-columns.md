# The joint bound halved the weight of banks with columns that most leave null (partly fixed)

**Found by** an independent tester of rule version 9 (a model), with 80 real trainers and no attacker. Three of 20 banks filled four columns that held half of their frauds. They kept 46% to 50% of their weight, against all in 0.8.0, and lost 2 to 5 points of AUPRC.

**Cause.** The [whitening](../joint-bound.md) amplifies a direction by the inverse of its median energy, which is 0 for the rows of such a column. The units that serve those banks' patterns have a low median energy in the second layer too.

**Fix.** An entry whose row or column most updates omit is multiplied by 0.1 before the hash, so it counts like one of a common direction. The bank load's tolerance is 3 medians instead of 2.

Those banks' mean weight and AUPRC, in single simulations of the tester's data:

| Rule | Seed 1 | Seed 2 |
|---|---|---|
| Without the bound | 1.00; 72.4 | 1.00; 72.7 |
| Before | 0.51; 70.4 | |
| A factor of 0.17 | 0.74; 71.5 | |
| A factor of 0 | 0.80; 71.7 | |
| **A factor of 0.1, and the tolerance of 3** | 0.87; 72.1 | 0.76; 72.0 |
| That, with a damping of 0.1 instead of 0.03 | | 0.82; 72.3 |

A single bank with the columns keeps 0.93. On real processes, the tester's seed 3 has 0.81 and 74.8 instead of 0.46 and 71.2, and 74.5 without the bound. That is one run, and the script's limit is 0.8.

**Cost.** One bank can push a matrix 22% further, and a push in rows that most updates omit is bounded less. `diluted_shrinking` among 120 trainers kept 0.43 of its weight instead of 0.42, with the same AUPRC.
The run at 1,200 trainers was not repeated. The products of one matrix take 3.0 ms instead of 2.4 at K = 32, and 55 instead of 38 at K = 480.

**Still open.** Banks that share a pattern which the others lack push the second layer together, as a coalition does, and the peer load limits them.

**Test.** `test_banks_with_inputs_that_the_others_lack_keep_their_weight` in `tests/aggregation/test_joint_bound.py`.
