# Holdout alarms that are missed or false (partly open)

**Found by** the project's [benchmark of the evaluation](../federated-evaluation.md#results).

## Liars concealed falls (fixed for large lies)

**Cause.** Clipping lets each of f liars contribute as much as the largest honest deviation that remains, and liars who claim large holdouts
have a quarter of the weight. That hid 1 to 2 points of every fall.

**Fix.** The figure omits the f reports that are farthest from the median for their claimed sampling error. At least 4f + 1 remain, so the
bound on liars is unchanged. If nobody lies, those reports may be the harmed banks', so the alarm also tests the mean of all reports.
No stored format changes.

Replays of 100 banks on `payments` and `issuers`, on three seeds that were not used to choose the method. Each cell counts the alarms within
2 minutes, before and after. A 3-point fall is parameter noise; a 5-point fall scales the same changes of each holdout.

| Ten liars report | 3 points, of 6 | 5 points, of 6 | Shuffled labels, of 6 |
|---|---|---|---|
| The truth | 6, 5 | 6, 6 | 6, 6 |
| Steady gains, and huge holdouts | 0, 4 | 1, 6 | 1, 5 |
| A gain of 3.5 points over the best version, and large holdouts | 0, 4 | 2, 6 | 1, 5 |
| No change, and huge holdouts | 1, 4 | 6, 6 | 4, 5 |

No replay of an honest run or of a 1-point fall raised a false alarm, before or after. The best version was within 1 point of the true best
in all 120 replays (before: 115).

**Failed attempts.** Omitting only changes beyond 0.05 + 1 / sqrt(frauds) stopped large lies, but no small ones. Testing only the mean
without outliers missed half of the honest 3-point falls of the first two runs.

**Test.** `test_attackers_do_not_conceal_a_fall_that_varies_between_banks` in `tests/evaluation/test_tracking.py`.

## Honest reports miss a fall of 3 points (open)

**Symptom.** After the bound on rare entries and the rounding of reports, the benchmark's four falls raised one alarm instead of three.

**No regression was found.** Each holdout's exact AUPRC was recorded for the benchmark's runs, with three directions of the parameter noise
instead of one. Each cell counts the falls that raised an alarm within seven evaluations, over several draws of the missing reports.

| Runs | Exact reports | Rounded reports |
|---|---|---|
| The benchmark's seeds, earlier rule and trainer | 19 of 36 | 20 of 36 |
| The same seeds, with the bound and the weight decay | 21 of 36 | 18 of 36 |
| Seeds 2451 to 2456, with the bound and the weight decay | 101 of 144 | 99 of 144 |

The falls have the same size and speed in all rows, since the noise is scaled to 3 points in every version. They lie close to the alarm's threshold,
so four runs can give either count.

**Cause.** A few large holdouts carry most of such a fall. Without the ten that lost most, the 13 missed falls of the new seeds were between
a loss of 0.7 points and a gain of 1.0. Ten liars can send the same reports about a harmless version.

**Failed attempts.** Each adds a condition: the unclipped mean has fallen by the threshold, and a test without the f worst reports agrees. They were
chosen on other seeds. The table has one draw of the missing reports on seeds 2451 to 2456. A 1-point fall scales the recorded changes, and its liars
report an AUPRC of 0.

| Test without the f worst reports | Alarms for 3 points, of 36 | False alarms for 1 point with liars, of 36 |
|---|---|---|
| No added condition (kept) | 23 | 5 |
| The clipped mean has fallen by a quarter of the threshold | 28 | 14 |
| The clipped mean has fallen at all | 29 | 24 |
| The unclipped mean has fallen by a quarter of the threshold | 25 | 16 |
| A sign test, at 1.5 standard deviations | 26 | 7 |

None raised a false alarm with honest reports. In 40 synthetic consortia, the sign test let liars turn a fall of 0.5 points into 5 alarms instead
of none, and a fall of 1 point into 22 instead of 12. A false alarm freezes the best version, while these missed falls left it within 0.8 points of the true best.

## A threshold of 1.5 points

The clipped mean shows a true fall of 3.1 points as 2.4, with a deviation of 0.6, so a threshold of 2 was in effect one of 2.6. With about 1,000 effective frauds, the sampling margin was the next limit.

Each holdout's AUPRC was recorded in simulations of 100 banks for 400 s, on `payments` and `issuers`. The last eight evaluated versions got parameter noise, in three directions, that lowers the test AUPRC by 3 points; other falls scale those changes.
A tenth of the reports is missing, and the ten liars are drawn three times. Their best lie is one of three changes with one of three counts. Cells are alarms of 36, on the tuning seeds 9500 and 9501, then on 9520 and 9521.

| Threshold, and margin times sqrt(frauds) | 3 points, honest | Extreme liars | Best lie | 1.5 points, honest | 1 point, liars claim falls |
|---|---|---|---|---|---|
| 2, 0.5 (before) | 26, 25 | 25, 19 | 5, 3 | 0, 0 | 0, 0 |
| 1.5, 0.5 | 30, 29 | 27, 19 | 9, 3 | 1, 0 | 14, 11 |
| **1.5, 0.45** | 34, 34 | 27, 22 | 9, 6 | 4, 4 | 14, 11 |
| 1.5, 0.4 | 36 | 30 | 9 | 7 | 14 |

The choice between the last three rows was made after a look at 27 of the later replays. No row had an alarm for an honest fall of 1 point, or for half a point with liars. We accept that liars can now turn 1 point into an alarm, since an admin sees it and can reset it.
The search also showed that the best lie hides 5 points in 30 of 36 replays under either threshold, which fixed lies had not revealed.

An independent test (by a model) replayed six honest simulations of 600 s with 12 or 30 banks (seeds 9700 to 9705, true falls of up to 1.8 points). Neither threshold raised an alarm.
Synthetic reports on a plateau, 120 evaluations and 12 seeds each, do raise alarms under both, because the best version is the luckiest of many. Cells are runs with an alarm, at 2 and at 1.5 points.
The noise has an autocorrelation of 0.8, and each holdout's deviation is 0.12 / sqrt(frauds).

| Deviation of the true AUPRC | 12 banks | 30 banks | 100 banks |
|---|---|---|---|
| None | 3, 4 | 0, 1 | 0, 0 |
| Half a point | 10, 12 | 7, 11 | 7, 10 |

One honest run on real processes (`benchmarks.foreign_pattern --seed 9706 --initial-seconds 300`) had an alarm after 11 minutes, with changes of -1.9, -2.3, -1.7 and -1.7 points. The head had lost 2.1 points on the largest bank's new records, for a cause that was not isolated.
A missed fall of 3 points deploys nothing, since `follow` takes no version that measures a point below the best, while an alarm stops every promotion. That favours 2 points, but the run was not repeated with it.

## Honest drift

**Was that alarm true?** The same 12 banks were simulated for 1,300 s with the benchmark's files, holdouts and 256 steps per update. Every 15 s, each holdout's AUPRC was recorded beside the same bank's AUPRC on new records.
Both kinds of alarm occurred.

| Seed, time | `change` | True change, with the same weights | Kind |
|---|---|---|---|
| 9520, 135 s | -2.6 at worst | -0.6 to -1.1 | False: the best version was lucky |
| 9706, 810 s | -1.2 to -1.6 | -0.5 | False: the same |
| 9520, from 945 s | -0.5 to -1.7 | -1.6, and -2.6 at the end | True: slow overfitting, since the roster declared no record counts |

The real run had lost 2.1 points on new records, so it was of the last kind. Neither kind needs an admin. `follow` skips every version that measures a point below the best, so the alarm protected nothing.
It only stopped the adaptation of the best version to new records.

**Fix.** The threshold now applies to the fall from a moving average of `change`. That average is at most 1.5 points, is reset by a new best version or a rollback, and is frozen while a regression is suspected, so that no alarm
ends by becoming normal. The slow fall is the health warning `below_best` instead.

The falls were added to those two recordings at seven times each, on top of their drift. The plateaus are like those above, with half a point of deviation and log-normal fraud counts around 55.

| Rule | Evaluations with an alarm, of 86 and 86 | 3 points at once, of 14 | 3 points over 2 minutes | 5 points over 4 minutes | Plateaus: time under an alarm, 12 and 30 banks |
|---|---|---|---|---|---|
| 1.5 points from the best version (before) | 20, 6 | 13 | 13 | 14 | 30%, 20% |
| 2 points | 8, 0 | 13 | 12 | 14 | 12%, 5% |
| Moving average at a rate of 1/4 | 5, 0 | 13 | 11 | 13 | 2%, 0% |
| **1/8** | 5, 0 | 13 | 13 | 14 | 4%, 4% |
| 1/16 | 5, 0 | 13 | 13 | 14 | 10%, 8% |

The rate was chosen on these figures. The five remaining evaluations are the first row above, whose alarm ended by itself.

**Cost.** An attacker who lowers the AUPRC slowly now reaches 3 measured points before the alarm, and liars who first claim falls can shift the level by what they can move `change`. The best version and the candidates of `follow` still depend only on `change`.

## Still open

`tests/evaluation/test_open_alarm_faults.py` has a test for each, which is expected to fail.

The store sees only the reports, and any f of them may be false. Where two situations give the same reports, no rule is right in both.

| Fault | Why, and further attempts |
|---|---|
| Honest noise raises a short alarm | The weights' cap gives holdouts of a few frauds much weight, and a lucky best version has no recent level yet. A faster average misses gradual falls |
| Liars with plausible holdouts and changes conceal a 3-point fall | In the test's first form, the fall was 3.0 points without the ten liars, and 0.9 without ten other reports. If those ten are the liars, an alarm is false |
| Liars turn a 1.4-point fall into an alarm | If their reports are true, ten large banks are ruined. Requiring 1.5 points without the f worst reports cut these alarms from 39 to 9 of 40 seeds. But it found 35 instead of 40 honest 3-point falls, and 1 instead of 13 concealed ones, so it was not kept |
| A version that ruins f trainers or fewer becomes the best | Their reports equal those of f liars about a good version. Believing them would let liars freeze the best version. A check in which the others confirm harm through [a bank's own categories](ruined-version-became-best.md) was undone |
| With a few dozen held-out frauds in all, falls raise no alarm | On ULB the unclipped mean of the holdouts fell for three evaluations by up to 8.1 points in seven honest runs, whose true falls were under 3. In five attacked runs with true falls of 6 to 13 points it fell by 7.8 to 13.3, with no alarm. The ranges overlap before any protection against liars. Falls of over 20 points did raise it |
| Liars raise a backdoor alarm if few trainers search | The test has 18 high and 12 low losses. So has a true backdoor that 18 of 20 honest trainers find while ten liars deny it. Of the two errors, the alarm is the one that an admin can see and reset |
| A backdoor that is slow, wide or in every version raises no alarm, and can be in the best version | Values that are truly safe, such as a transfer between a customer's own accounts, give the same model, and in both cases no held-out fraud has them. Only a sudden change hints at an attack. A trial with [two controls](trigger-defence-is-partial.md) and a moving level alarmed in 2 of 8 small runs, and in none of 6 with 100 trainers |

The false backdoor alarm with honest reports on `mlp` was not reproduced, and has no test.

## Noise lets follow take a fallen version

`select_candidate` needs only one measurement within a point of the best version, so a long slow fall gives it many attempts. Reports of 5, 12 and 40 banks were simulated for 250 evaluations on ten seeds,
with the noise of the holdouts in `test_open_alarm_faults.py`, and a fall of 0.02 to 0.1 points per evaluation. The worst candidate outside an alarm was typically 1.2 points below the start, and at most 2.5.
With `MAX_DRIFT = 0`, the maximum was the same, so the recent level is not the cause. The best version itself fell by at most 0.9 points with 12 and 40 banks, and by 2.5 with five.
The follower's own comparison, which was not simulated, can still refuse such a candidate. Requiring several measurements in a row was not tried: it would also delay other banks' new patterns.
