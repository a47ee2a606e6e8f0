# An honest trainer of a non-IID bank had many updates rejected

**Found by** an independent tester of the rule's fixes (a model).

**Symptom.** Twelve SDK trainers of six non-IID banks trained a small network by SGD, with no attacker. One trainer lost 32% to 61% of its
updates as `opposed`. Release 0.6.0 also fails.

**Cause.** Two scores mistake honest training for an attack, and each led to a suspension of 50 rounds.

- *Alignment.* A bank that still learns its own pattern after the others have converged keeps asking for more of the model's movement.
  In a simulation of the tester's data, its cosine was 0.3 against a typical 0.03.
- *Opposition.* In a long descent, a bank that has reached its own minimum opposes the others.

**Fix.** Opposition counts only in the first two rounds, and only those can end in a suspension. A later penalty lowers the weight while
the scores stay high, and no longer. On real processes, the tester's run then had two rejections in all, and a lowest mean weight of 0.95.
In 12 simulations of that data, no trainer had over 4% of its updates rejected. With 30
trainers of another small network, the most in 12 runs was 11%, by the response test, instead of 46%. Late attackers gain little by this, since they returned after a suspension anyway.

**Failed attempts.**

| Change | Result |
|---|---|
| No suspension in the first rounds either | The largest trainers' false labels cost 3.8 points instead of 0.8 |
| Later opposition only below -0.5 of the typical agreement, with no suspension | Late flippers under AdamW keep less weight, but [the only bank with a pattern](bank-with-own-pattern.md) keeps 55% |
| Ignore responses while the typical trainer shows none | Removes a few short penalties, but late flippers under AdamW cost 2 more points |

**Cost.** Sign flippers that start in a long descent keep more weight: with `mlp` 0.6 to 0.8 instead of 0.1 to 0.2, which cost
1 to 5 more points in four runs. Rule version 6 lost more than either.

**What remains.** The copy rule still leaves an honest trainer about 70% of its weight if its updates are much more alike than the others'.
A larger group loses more. Of 40 synthetic updates, 6, 8 and 10 that share half of their noise's variance keep 75%, 38% and 23%. At a fifth of the variance they keep all.

**Tests.** `test_no_honest_trainer_has_a_tenth_of_its_updates_rejected` in `tests/aggregation/test_honest_majority.py`, and
`test_trainer_regains_its_weight_when_it_has_learned_its_private_coordinates` in `tests/aggregation/test_filtering.py`.
`test_honest_trainers_with_similar_data_keep_their_weight` in `tests/aggregation/test_open_rule_faults.py` is expected to fail.
