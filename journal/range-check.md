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
| A share of the values is both k deviations and a factor of 15 away | The first choice, and now a part of the rule |

Two pairs were used: half of the values beyond two deviations, or a third beyond three. Chebyshev's inequality limits the model's own sample to
a quarter and a ninth, whatever its distribution. The first pair catches wide columns, and the second those with many zeros. The factor lies between
10, which a bank of corporate cards could reach, and 100.

On seven distributions a factor of 100 is refused, and factors of 5 and 1/5 are not. A hundredth is refused on five; it passes where half of the
values are zero or all are centred on zero, since asinh is linear there. No bank of three generated consortia of 12 is refused by the statistics of any other.

## The fit in another unit

An independent test (by a model) found that rule wrong in both directions. Cents passed once a tenth of the amounts were refunds, or 70% were zero, since either
inflates the deviation. And a bank was refused if 40% of its authorizations were for zero, or 60% were transit fares.

A wrong unit is a specific hypothesis, so it is now tested as one: the column's mean and deviation are also computed for the factors 100, 1,000 and their
inverses. It is refused if it misfits by over 1 and 0.7 deviations, and one factor brings it three times closer and within a deviation. The share of distant
values remains for narrow columns and other faults, with one limit of 80%.

Simulated: 1,500 log-normal columns with up to 90% zeros and 20% refunds, and banks of 100 or 1,000 values whose level differs from the sample's by a factor of up to 2
(mild) or 6 (strong), as do their spread and their shares of zeros and refunds. The rule was selected on these cases. A cell is the share refused, mild / strong.

| Rule | Right unit | Times 100 | Divided by 100 |
|---|---|---|---|
| Two shares of distant values | 0% / 3.3% | 40% / 43% | 17% / 16% |
| Chosen | 0.1% / 1.7% | 87% / 66% | 83% / 54% |
| Twice closer is enough | 0.2% / 3.3% | 90% / 75% | 88% / 69% |
| Also factors of 32 and 316, within half a deviation | 0.3% / 2.9% | 88% / 71% | 86% / 63% |

Two moments cannot tell a frequency from a magnitude: a cashback that is paid in 3% of the sample and 40% of a bank's records is still refused. A file that changes its
unit halfway is no longer refused. Statistics of the non-zero magnitudes would do better, but existing models lack them.

## The magnitude without zeros
New statistics therefore hold the geometric mean of the non-zero absolute values. A change of unit multiplies it exactly, and zeros and refunds do not move it. A column is refused beyond a factor
of 12, if that is also 0.7 deviations of the bank's own logarithms and three standard errors. The rule was written once and not tuned. A median would refuse a bank with 60% transit fares.

`benchmarks/range_check.py --seed 9520` is a new simulation of the same kind, with fewer zeros. Cells are mild / strong, as above.

| Rule | Right unit | Times 100 | Divided by 100 |
|---|---|---|---|
| Two moments, which remains for statistics without a magnitude | 0% / 0.1% | 97% / 75% | 95% / 61% |
| Magnitude | 0% / 0% | 100% / 99.7% | 100% / 99.7% |

The simulated levels differ by at most 6, so these figures follow from the limit of 12: a bank whose amounts are a tenth of the sample's would pass in cents. The cashback is now accepted.

### Sentinels
An independent test (by a model) found that the geometric mean alone refuses ordinary columns: seconds since the last payment with -1 in 70% of the sample and 10% of a bank's records, days with 9999 in 70% and 20%,
and distances with 60% and 5% foreign payments. The two moments accepted all of them. A change of shares yields no new values and a change of unit does, so a tenth of the bank's magnitudes must now also lie outside the sample's 2nd to 98th percentile,
on the side of the shift. Those limits are rounded outwards to powers of 2. The share was not tuned. On seed 9700, cents are refused at 99.9% / 99.4%, and the right unit never.

A true level that differs by over 12 times is still refused, and so is a bank whose zeros are rounding residues of about 1e-6.

## Scope

One day in cents among a year is under any share, so a file of 1,000 values is also judged alone. A partition by a feature is not,
and known frauds never count, because both are selected by their values. Fewer than 100 values are not judged. `Scorer` refuses across
calls [only at its start](bugs/scorer-accepted-cents-in-single-records.md): a burst of large frauds would otherwise stop the authorizations that it is meant to protect.
