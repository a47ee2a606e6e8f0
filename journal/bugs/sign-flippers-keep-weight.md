# Sign flippers that were not caught in the first rounds kept their weight

**Found by** a model's check of `scenarios/attack.toml` on other data, and earlier by the project's own simulations.

**Symptom.** Plain `sign_flip` cost up to 13 points of AUPRC if it started late, among 6 banks, or under AdamW.

**Cause.** Opposition is evidence only while honest updates agree, and alignment only while the attack moves the model far.

**Fix.** [The response test](../response-test.md), which needs neither, with two changes:

- A response of 0 lowers the penalty. Otherwise an honest trainer whose records the movements do not concern is rejected for ever.
- An outlying cosine with the reference no longer counts as 0. That rewarded the most opposed updates: one of two flippers kept its
  weight. It was meant against [framing](framing-by-negated-updates.md).

Final AUPRC against the run without the attackers, with 6 banks of 4 trainers, on seeds 101 and 102, which were not used for tuning:

| Data | Start | Rule version 6 | Rule version 7 |
|---|---|---|---|
| `payments` | At once | -6.8, -0.5 | +0.2, -0.1 |
| `payments` | After a tenth | -6.0, -0.9 | +0.4, +0.1 |
| `issuers` | At once | -0.6, -3.3 | -2.1, +0.3 |
| `issuers` | After a tenth | -13.5, -2.8 | -1.7, +0.1 |
| `clusters` | At once | -3.3, -1.6 | 0.0, -0.1 |
| `clusters` | After a tenth | -1.0, -1.0 | +0.1, 0.0 |

On real processes, with `scenarios/attack.toml` and a start after a tenth, three runs on `issuers` seed 3 lost at most 1.3 points
(before: 5.5 and 3.3), and two on `profiles` seed 1 lost nothing (before: 3.1 and 2.5). Both seeds had been simulated during the work.

**The largest trainers.** If the ten largest of 100 flipped signs after a tenth of the run, they cost 39 and 47 points on two seeds of `payments`,
and 25 and 21 under rule version 6. Within two rounds they drive the model to where their own response is 0, and each test alone was
too slow. A positive response score now gains the update's alignment score, in proportion to the typical response, and the limit on
that score applies per update, not per round. Those runs and two others then lost at most 1.2 points. Adding the alignment to every response score
rejected 18% of one honest trainer's updates where nobody responds, instead of 11%. With a smaller model and a start in the second round, the attackers
still win that race, and cost 7 and 23 points. `tests/testbed/test_open_attacks.py` has the latter, which is expected to fail.

**What remains.** Among 6 banks, a large trainer that starts late and submits at an honest pace can have a mean response near 0. In one
of four such runs it kept its weight, and cost 6 points. A higher threshold for the response did not catch it.
`tests/testbed/test_open_attacks.py` has that case, which is expected to fail. Late flippers also cost 4.6 points with `mlp` on
`issuers` seed 201, and nothing in three other `mlp` runs (two before the last changes). Their mean scores there, -0.11 to 0.04, overlap the honest ones, so no
threshold separates them. If they are the largest of 24 trainers, they cost up to 13 points in six runs. That case is also expected to fail.

**Cost.** One more sketch per update, and 8 KB per record.

**Test.** `tests/aggregation/test_response.py`.

**Later.** With the [persistence limit](../persistence.md) and the default submit interval, all of these test cases pass.
