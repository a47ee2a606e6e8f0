# Honest empty updates removed the bounds

**Found by** an independent tester of the rule (a model).

**Symptom.** With K = 4 and f = 1, two honest empty updates let one attacker move a parameter to 6e8.

**Cause.** The step removed the empty updates and lowered f to a minority of the rest, as if they had been the attackers'.

**Fix.** The default rule keeps f. Its state holds the typical norms and peaks of the last buffer with over 2f updates. A smaller buffer
is filled up to 2f + 1 with zero updates that have those values, and changes neither them nor any penalty upwards. Before the first such
buffer the values are constants, 1 and 0.1: the step has no model from which to derive a scale.

The comparison rules `trimmed_mean`, `multi_krum` and `centered_clipping` had the same fault, and now add the same zero updates.
`multi_krum` also counts at least f neighbours, or f equal updates would have a score of 0.

**Rejected without a trial.** Not counting empty updates towards K lets idle trainers stop all commits. Committing such a buffer without
merging it keeps the promises' wording, but a consortium in which 2f trainers or fewer have work would then learn nothing, with no attacker.

**What remains.** While at most f trainers work, they alone steer the model, at a bounded speed. No rule can tell whether they are
honest, so it must either merge their updates or stop learning.

**Cost.** 8 bytes per tensor in each record. Such a buffer moves the model by n / (2f + 1) of a usual step.

**Tests.** `tests/aggregation/test_honest_majority.py`: `test_rejected_honest_updates_do_not_remove_the_bounds` and the next two.
`test_empty_updates_do_not_lower_the_byzantine_count` in `tests/aggregation/test_baselines.py` covers the comparison rules.
`test_f_attackers_do_not_steer_the_model` in `tests/aggregation/test_open_rule_faults.py` shows what remains, and is expected to fail.
