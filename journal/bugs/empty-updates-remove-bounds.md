# Honest empty updates removed the bounds

**Found by** an independent tester of the rule (a model).

**Symptom.** With K = 4 and f = 1, two honest empty updates let one attacker move a parameter to 6e8.

**Cause.** The step removed the empty updates and lowered f to a minority of the rest, as if they had been the attackers'.

**Fix.** The default rule keeps f. Its state holds the typical norms and peaks of the last buffer with over 2f updates. A smaller buffer
is filled up to 2f + 1 with zero updates that have those values, and changes neither them nor any penalty upwards. Before the first such
buffer the values are constants, 1 and 0.1: the step has no model from which to derive a scale.

**Rejected without a trial.** Merging nothing, or not counting empty updates towards K, lets idle trainers stop all commits.

**What remains.** While at most f trainers work, they alone steer the model, at a bounded speed. No rule can tell whether they are
honest, so it must either merge their updates or break promise 5. The comparison rules, such as `trimmed_mean`, still lower f.

**Cost.** 8 bytes per tensor in each record. Such a buffer moves the model by n / (2f + 1) of a usual step.

**Tests.** `tests/aggregation/test_honest_majority.py`: `test_rejected_honest_updates_do_not_remove_the_bounds` and the next two.
`test_f_attackers_do_not_steer_the_model` in `tests/aggregation/test_open_rule_faults.py` shows what remains, and is expected to fail.
