# The filter suspended most honest trainers for ever

**Found by** an independent tester of the rule (a model).

**Symptom.** With no attacker, 14 to 27 of 30 trainers of a small network had a weight of 0 or 0.05, and none recovered.

**Cause.** Suspended trainers had no vote, so the typical values came from the few others, against whom ordinary updates were
outliers. Each high score also renewed a suspension. A penalty rose without limit but fell slowly, so oscillations added up.

**Fix.** Rule version 7.

- At most f updates lose their vote, and votes are capped so that any f hold less than half.
- A score does not extend a suspension.
- Scores are [bounded and fall as fast as they rise](../response-test.md).
- After the first two rounds, opposition needs a negative cosine with both the other banks and the parent's delta.

The migration keeps the penalties of rule version 6, and restarts a suspension's 50 rounds. If more than f trainers are suspended,
some are honest, and it clears all. Earlier releases refuse the new state, so they cannot drop its penalties.

Mean weight without attackers in `tests/support/network_training.py`, seed 0, SGD and AdamW:

| Trainers | Rule version 6 | With the first three changes |
|---|---|---|
| 30, uniform | 0.46, 0.86 | 1.00, 1.00 |
| 30, skewed | 0.32, 0.35 | 0.97, 0.95 |
| 100, skewed | 0.26, 0.39 | 0.96, 0.70 |

The fourth raised the last figure to 0.92, and the lowest `mlp` bank on `payments` and `issuers` from 0.71 to 1.00. It changed no
attack's loss by over 0.5 points in ten runs.

**Failed attempts.** A least deviation of the sketch's standard error did not remove the one false suspension that it was meant for.

**What remains.** Single honest trainers were still suspended, until [a later fix](honest-trainer-of-a-skewed-bank-rejected.md) removed the fourth change's score. The copy rule can halve the weight of honest
trainers whose updates are much more alike than the others'. One bank on `payments` seed 202 kept 77% instead of 98%, at equal AUPRC.

**Cost.** A record grows by 8 KB and 9 bytes per trainer. Audits and aggregators cannot recompute versions of rule 6.

**Tests.** `tests/aggregation/test_honest_majority.py`, and `test_trainers_that_rule_version_6_suspended_without_an_attacker_recover`
in `tests/aggregation/test_step.py`.
