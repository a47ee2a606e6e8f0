# Attackers that split one direction among them pass the filter (partly open)

**Found by** the project's adaptive attacks on the [conflict penalty](../conflict-penalty.md).

**Symptom.** In `sharded_ascent` each attacker sends its own tenth of a direction that raises the loss of the attackers' banks. By all trainers of the largest banks, it
costs 41 points of pooled AUPRC, and none on the other banks' records. Spread over banks at random, it costs 0.1. `broad_backdoor` by whole banks costs 11 points on small data, also
on the honest banks' pooled records, and `hidden_push` by the largest trainers 7. [Robustness](../../docs/robustness.md#results) has other seeds.

**Cause.** Disjoint parts have no cohesion, and together act like the square root of f trainers, times their record weights. That is the strength of one honest bank. They push where
other banks' losses are flat, so nobody opposes them. An honest bank that teaches its own pattern looks the same, which is the
[lower bound](accuracy-promise-lower-bound.md) in practice. The faster optimizer of rule version 8 also reaches such a state sooner: under rule version 7, `broad_backdoor` cost under 5.

**Failed attempts.** Loss under `sharded_ascent` by the largest trainers, from single runs:

| Change | Loss | Cost without attackers |
|---|---|---|
| None | 41 to 46 | |
| The filter of rule version 7 | 25 | |
| An alignment penalty with memory | 25 to 34 | 8 to 22 points at a bank with its own category |
| Equal record weights | 29 | None pooled, on this data |
| No model reads `card_product`, which identifies the bank | 14 | 3.6 points |

The last row bounds what invariance to that column can gain, for example by rewriting records with other banks' profiles. Banks also differ in absent columns and local categories.

**Not tried.** Keeping each bank's fraud rate out of the shared model, and restoring it in `volary adapt`, would make such invariance free. Evidence from outside the updates, such as verified
records of each bank, is the only complete remedy.

**Tests.** `test_broad_backdoor_of_whole_banks_is_bounded` in `tests/testbed/test_open_attacks.py` is expected to fail.

**Later.** [Anchoring](../anchoring.md) bounds the rows, and that test passes. Harm through a bank's numbers remains.
