# Columns that do not fit the model

## Problem

A bank that exported amounts in cents had 99% of its records flagged, with no warning. The model holds each numeric column's mean and
deviation after asinh, so the evidence was there. But honest banks differ, and a false refusal stops a trainer or an authorization service.

## Options

These were compared by reasoning on the distributions in `tests/fraud/test_range_check.py`.

| Rule | Fails on |
|---|---|
| The mean is over k deviations away | A flag that is set in 1% of the sample and in 60% at this bank is 6 deviations away. A signed column times 100 keeps its mean |
| The median is a large factor away | A column whose deviation spans magnitudes, and one that is zero in most records |
| A test of equal distributions | Every honest bank, given enough records |
| A share of the values is both k deviations and a factor of 15 away | Chosen |

Two pairs are used: half of the values beyond two deviations, or a third beyond three. Chebyshev's inequality limits the model's own sample to
a quarter and a ninth, whatever its distribution. The first pair catches wide columns, and the second those with many zeros. The factor lies between
10, which a bank of corporate cards could reach, and 100.

On seven distributions a factor of 100 is refused, and factors of 5 and 1/5 are not. A hundredth is refused on five; it passes where half of the
values are zero or all are centred on zero, since asinh is linear there. No bank of three generated consortia of 12 is refused by the statistics of any other.

## Scope

One day in cents among a year is under any share, so a file of 1,000 values is also judged alone. A partition by a feature is not,
and known frauds never count, because both are selected by their values. Fewer than 100 values are not judged. `Scorer` keeps no statistics across
calls: a burst of large frauds would then stop the authorizations that it is meant to protect.
