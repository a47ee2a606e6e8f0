# The limit on rare table entries

**Problem.** Attackers can be the majority of the updates that change a row of an embedding table, such as the row of one bank's card product. Rule
version 7 [replaced each rare entry](bugs/attackers-outvote-one-bank.md) by its largest increase plus its largest decrease, also in dense matrices. That cost honest runs
2.5 times in time to target at 1,200 trainers. The [conflict penalty](conflict-penalty.md) cannot replace it: `row_framing` adds 32 entries to an honest update, which hardly
changes a cosine.

All figures are simulated final AUPRC points from single runs, on the tuning data. The methods are those of the conflict penalty's entry.

## Options

S is an entry's sum, p and n are its largest increase and decrease, and a peak is the bound on one value.

| Rare entry | Honest, small data | `row_framing`, small data |
|---|---|---|
| S, over its contributors | 59.1 | 54.1 |
| S, over the buffer | 57.9 | 44.1 |
| Rule version 7, with its direction penalty | 56.1 | 60.8 |
| 3 (p - n), only in tables | 58.6 | 62.2 |
| Each sign's sum capped at 1 peak, times 3 | 58.3 | 48.5 |
| The same at 0.3 peaks | 58.2 | 60.8 |

The honest column lacks the attackers' data, which a covert attacker supplies, so an attack can end above it. Most of the old cost came from
the dense matrices and from the lower rate, not from the extremes.

A cap on each sign's sum looked best on streams too, but cannot scale: in a buffer of 480, both sums of a moderately common row reach the cap, and
the row stops. That was reasoned, not measured. Clipping the *remainder* S - p + n is monotone, and exact while the remainder is small.

| Rare entry, gradient prototype on streams | 100 trainers: honest | `row_framing` | 600 trainers: honest at 80 s; at 150 s |
|---|---|---|---|
| S | 70.1 | 4.0 | 59.8; 66.9 |
| Each sign capped, but at least its extreme | | 70.0 | |
| Remainder within half a peak | 70.0 | 70.4 | 56.6; 66.5 |
| **Remainder within half a peak per 40 updates** | The same | The same | 59.5; 66.9 |

Here the framed bank has three honest trainers. If all its trainers attack, nobody pushes back: `row_framing` then ended at 55 to 62 with any of these, against 68.

The limit costs nothing, so it also covers tables with categories in their columns, which [had no bound](bugs/wide-table-has-no-bound.md). It needs no new kernel.

## What it does not give

It is a rate limit and no veto. Attackers in every buffer still gain 1.5 peaks where the framed bank has no update, and 0.5 where it has one. At 480
updates those are 7 and 6 peaks, instead of 120. A remainder that shrinks with the strongest opposing value would close the second case, but needs p and n separately from the kernel.
