# Other dense models learned more slowly than in 0.6.0

**Found by** an independent tester of the rule (a model), with default settings and no attacker. Release 0.6.0 does not have this bug.

**Symptom.** From 20 trainers on, a user's own dense model learned much more slowly. The tester's AUPRC, against release 0.6.0's:

| Model | Then | Release 0.6.0 |
|---|---|---|
| MLP with SGD, 30 trainers, round 100 | 16 to 17 | 45.5 |
| With AdamW, 40 trainers, round 30. A longer run ended within 1.4 | 10.8 | 31.5 |
| Convolutional network | 18.5 | 25.4 |

A control with f = 1 still lost 11 points.

**Causes.** The [bound on rare entries](attackers-outvote-one-bank.md) covered every matrix. An update carries as little as 1.5% of a model's entries, so
nearly every entry of a large matrix had at most 2f contributors, of which only two counted. The [lower final rate of small consortia](small-consortia-decline.md)
also slowed every model that had not converged. Both had been tuned on models that converge within about 30 rounds.

The tester's scripts were not kept. Simulations of an MLP with SGD on `payments` show both causes, with smaller losses:

| Rule | 30 trainers, rounds 10 and 40 | 8 trainers, round 80 |
|---|---|---|
| Before the fix | 12.5, 29.0 | 26.7 |
| Without the bound on matrices | 15.8, 31.7 | It does not apply with f = 1 |
| Also with the full rate | 16.2, 33.0 | 30.8 |
| Release 0.6.0 | 16.2, 33.1 | 30.8 |

**Fix.** The lower rate is undone. A matrix other than a lookup table is bounded only if the median update changes a quarter of its entries. The median
lies between two honest updates' shares, and the updates that a buffer lacks for an honest majority count as dense. That share was 36% to 81% in the
reference model's matrices at 50,000 to 1M parameters, and under 20% in those of `mlp`, `residual` and the MLP above at 100,000.

Final AUPRC on a new seed, with 100,000 parameters:

| Model | Trainers, rounds | After the fix | Release 0.6.0 |
|---|---|---|---|
| MLP with SGD | 30, 100 | 42.0 | 41.9 |
| MLP with AdamW | 40, 30 | 44.8 | 44.9 |
| Convolutional network | 20, 30 | 35.4 | 35.5 |
| `mlp` | 40, 30 | 47.9 | 47.9 |
| `residual` | 40, 30 | 48.5 | 47.7 |

MLPs of 5,000 and 12,000 parameters with SGD ended within 0.2 points of release 0.6.0. Two repeated runs of the reference model with 100 trainers under `false_positives`
had the same results as before. On two new seeds of both data sets, that attack by whole banks cost at most 1.8 points.

**A second case.** Another independent tester of the rule (a model) found on real processes that a `Linear(4096, 32)` was still bounded, as a lookup table. With 20 trainers it ended
4 to 7 points below release 0.6.0, and now equals it on the seed that was rerun. Only a table with more rows than columns is now bounded regardless of its density. A layer of that shape, such as `Linear(32, 4096)`, is still
[as slow as an embedding table](sparse-updates-slow-embeddings.md).

**Cost.** Sparsely updated matrices have no bound on rare entries, as in release 0.6.0. In five runs of 6 and 24 trainers, the full rate changed the reference model's
AUPRC by -1.1 to +1.1 points, and lowered its balanced accuracy by 0.3 to 1.2. Late false labels by the largest of 24 `mlp` trainers cost 5 to 15 points on nine seeds.
On three of them, release 0.6.0 ended 4 to 6 points lower under that attack. The [trigger defence](trigger-defence-is-partial.md) is about 5 points weaker in its worst runs.

**Tests.** `test_matrix_with_sparse_updates_keeps_its_rate` in `tests/aggregation/test_rare_entries.py`, and
`test_step_per_round_does_not_depend_on_the_trainer_count` in `tests/aggregation/test_server_optimizer.py`.
