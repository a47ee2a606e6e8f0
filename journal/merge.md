# The merge: dividing by contributors

## Problem

A plain mean of sparse updates moves a coordinate that few banks touch very slowly. The design divided each coordinate
by max(its contributors, 0.1 K), on the evidence of runs that had not converged. Run to convergence, that ended *below*
the plain mean: 59 against 66 AUPRC with 24 trainers at gain 2. It amplifies whatever one bank alone sends, which late in
a run is mostly that bank memorizing its records, and is also where an attacker is unopposed.

## Options

`benchmarks/simulation_sweep.py`, no attacker, mean of seeds 4 and 5. Seconds to reach and hold an AUPRC of 62, and final
AUPRC x 100.

| Floor, as a share of the votes | 100 trainers | 30 trainers |
|---|---|---|
| 0.1 (the design) | 113 s, 73.2 | 194 s, 69.2 |
| 0.25 | 131 s, 74.4 | 208 s, 70.8 |
| 1 (plain mean) | 289 s, 75.0 | 412 s, 71.7 |
| **0.25, rising to 0.5 as updates stop agreeing** | 131 s, 74.9 | 210 s, 71.6 |

A low floor is twice as fast and a high floor ends 2 points better, so the floor follows the coherence that the step-size
control already measures. That keeps both. Rising to 1 instead of 0.5 gained 0.1 and lost a point of rare-pattern recall.
Dividing by the square root of the contributors was no better than a floor (44.6 against 43.4 for the plain mean, with
the same instability).

## Dilution

An attacker could raise a coordinate's divisor by sending negligible values. Entries count in proportion to their
magnitude below half the typical one, so that costs the attacker its norm. With full-sized entries, f attackers hold 10%
of the votes against a floor of 25%. The `dilution` attack costs 0.4 points mid-run and 0.2 at the end, about the same as
losing those trainers' data.

## Rule version 6: only lookup tables

Nearly all of the gain is in the embedding table. With 300 trainers on `payments`, a plain mean reached 51.8 at 450 s, a floor of 0.25
for the table 56.5, and twice the server rate on top 59.3, as did that floor for every tensor (59.5). In dense matrices the division
hurt AdamW: a floor of 0.5 gave the stock MLP 36.7 at 300 s against 40.2. So only lookup tables, which are matrices over 64 times as
long as wide, are divided by their contributors, with one floor of 0.2. Floors of 0.1 and 0.35 are within about 1 point.

Rule version 7 [bounds the entries that few updates change](bugs/attackers-outvote-one-bank.md), so the floor now matters only to `unfiltered`.
