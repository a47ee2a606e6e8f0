# Adapting the shared version to a bank

## Problem
A bank scores only its own records, and joins only if the result beats its own model. The shared version often does not:
on `payments` and `issuers` it was below the bank's own LightGBM on average. Plain fine-tuning repairs that, and forgets
10 to 14 points of recall on patterns that only other banks have seen.

## Options
Simulated, on seed 11 of both generators, which is the tuning seed. The shared version is rule version 7's after 900 s with
25 banks and 30,000 records per trainer. Each cell is the mean over banks of AUPRC on 200,000 new records of the bank,
and of *foreign recall*: recall on patterns that the bank lacks, at its false-positive rate of 1%. Blends are logistic
regressions on held-out records.

| Model | `payments` | `issuers` |
|---|---|---|
| Shared version | 43.9 / 54.2 | 28.5 / 45.7 |
| Own LightGBM | 48.1 / 13.2 | 29.7 / 16.0 |
| Own network | 47.9 / 12.5 | 26.0 / 15.5 |
| Fine-tuned | 56.4 / 40.3 | 39.5 / 35.5 |
| Trees boosted from the shared score | 52.9 / 50.5 | 36.3 / 42.0 |
| Shared + fine-tuned | 56.2 / 43.1 | 39.3 / 38.3 |
| Shared + own LightGBM | 56.5 / 40.6 | 39.0 / 38.1 |
| Shared + fine-tuned + own network | 57.5 / 39.9 | 40.1 / 36.3 |
| Shared + fine-tuned + own LightGBM | 58.9 / 38.0 | 42.1 / 35.5 |
| The same, plus a quarter of the shared version's odds | 58.0 / 47.4 | 41.4 / 40.4 |
| **The same, plus all of its odds** | 56.4 / 50.9 | 39.7 / 43.2 |

Adding odds is what keeps foreign patterns: a weighted sum of scores lets a confident local "legitimate" cancel the shared
version, and a sum of odds does not. It costs 2.5 points of AUPRC on today's records, and returns 8 to 13 of foreign recall.
The rest of the loss is inherent, since the bank's own patterns now take part of the same false-positive budget.

The product's code gives 56.0 / 50.8 and 41.0 / 42.8 on nearly the same banks, where its shared version has 43.6 / 54.2 and
29.7 / 45.8. No bank was below the shared version. The worst was 6.4 points below its own trees.

## Wrong guesses
- I expected trees that start from the shared score to win, since they need no copy of the model. They were 3 points behind fine-tuning.
- LightGBM's bins are quantiles of all records. With 63 bins and a pattern in 1% of the records, its frauds shared the top
  bin with as many legitimate records: AUPRC 0.46 where 0.78 was possible. Quantiles of a class-balanced sample gave 0.76.
- The shared odds were first reduced whenever the result fell below any component. The fine-tuned model alone is as good
  as the full result, so chance triggered that, and foreign recall fell from 0.89 to 0.64 in a test. Comparing only with
  the bank's own trees, with a tolerance of one point, gives 0.80.
- Calibrating the shared version on its top fifth of scores, since missed frauds flatten the fit, gained 0.2 points and
  worsened the worst foreign recall. It was removed.

## Faults that an independent test found
| Fault | Evidence | Remedy |
|---|---|---|
| Chance still lowered the shared odds | Foreign recall of 0.42 to 0.81 over eight seeds, with about 60 held-out frauds. If no factor reached the trees, the smallest won by any margin | The tolerance gains 0.3 / sqrt(frauds), and also applies against the best factor. Twelve runs: 0.81 to 0.84. Two ended 2.0 to 2.5 points below the trees, where a quarter of the odds would have cost 8 points of foreign recall |
| Frauds of the pending period trained without its legitimate records | A category that first appeared then counted as fraud: AUPRC 0.83 on later records, and the holdout showed 0.91 | Only final labels train: 0.91. The bank's newest patterns come from the shared version |
| `compare` and `calibrate` used another split than `adapt` had | 0.975 for a model that has 0.95 on new records, and a claim that the records were later | The file lists the fingerprints of its trained frauds. Comparing the options instead would miss changed files, and `evaluate` |
| LightGBM's four OpenMP threads spin | Four processes on four cores: over 12 s for what one thread does in 0.07 s | One thread. Scoring the holdout, the largest cost, uses four ordinary threads instead |
| `follow` knew only the last rollback, and dropped a calibration | A second rollback hid the first | It follows the chain's rollbacks, and calibrates again |

That margin was first 0.4 for every shared version. On ULB (tuning seeds 1 to 4), an untrained one then kept its full odds, and the result was 2 to 14 points below the trees.
The margin is now scaled by the shared version's AUPRC over the trees': 7 of 8 runs are within 2 points, and one with 32 held-out frauds is 5.3 below.
Fitting the shared version's odds as a constant plus an exponential, so that missed frauds do not flatten them, changed foreign recall by under one point.
On tuning seed 11 of `benchmarks/adaptation.py`, a quarter of the shared odds would gain 1.3 points of AUPRC and lose 3.5 of foreign recall; none would gain 1.8 and lose 23.

## Following new versions
Real processes, one run each, on a busy machine (`benchmarks/foreign_pattern.py`: 12 banks, 200k parameters, 256 steps per 10 s).
After ten minutes, three banks each get 30 frauds of a new pattern whose labels are not final, so 45 train and none is held out.

| Rule for a promotion | Result |
|---|---|
| The adapted candidate beats the deployed model | A follower that started with the consortium adapted version 0, and refused version 307, which was 1.8 points lower on its holdout |
| Or they differ by under 0.3 / sqrt(frauds), and the shared version is better | Kept. The largest bank still stayed at version 16: later versions were 1.5 to 2.2 points lower |
| The same with `--tolerance 0.005` | It reached version 1120, and no later one |

**The goal of 15 minutes is missed twice.** The head's recall on the pattern was 10% after 5 minutes and 25% after 15, so learning is
the first limit: the rate has annealed by then. And no deployed model rose above 4%, since none of those versions was promoted.

I had guessed that noise alone holds versions back. It is also a bias: a weak shared version gets a small share of the odds, and a good
one keeps all of them, which costs about 2 points on the bank's own records. A comparison on those records therefore prefers the model that knows
no foreign pattern.

### Comparing the fitted parts
`follow` now compares the blends without their shared odds, which has no such bias. Three more changes were needed.

- **Ties must win.** A pattern at three banks is in no holdout until its labels are final, and three reports are within f anyway. So no figure, at the bank or in the consortium, can show the gain.
  The candidate is the newest version near the best, and the sum of the losses is bounded instead. That promotes every few minutes, so the history is now thinned by default.
- **The fitted parts can hide a ruined version**, since the bank's own models make up for it. A tie therefore also limits the fall of the shared version. The first limit, 2 points, was too tight:
  two honest versions differed by 4 at one bank.
- **The cost of the shared odds had no bound** but the bank's own trees, so equal fitted parts said little about the deployed models. Their factor is now halved until they cost one point plus the sampling error.

Tuning seed 9500, `payments` with 30 banks after 400 s, mean of 15 banks. *Mixed* is the AUPRC with a fifth of the frauds foreign. Recalls are foreign, at false-positive rates of 1% and 0.2%.

| Shared odds | AUPRC | Mixed | Recalls | Targeted bank under attack |
|---|---|---|---|---|
| None | 70.4 | 62.9 | 42, 25 | 69.5 |
| All, unless below the trees (before) | 68.8 | 67.8 | 70, 56 | 63.9 |
| **Halved until they cost one point plus the sampling error** | 69.1 | 67.9 | 70, 56 | 65.7 |
| Halved until they cost one point | 69.6 | 68.0 | 69, 54 | 67.9 |
| Capped at the legitimate records' 99.5th percentile | 70.1 | 65.1 | 71, 27 | 68.9 |
| Half the slope, around their 99th percentile | 70.0 | 67.2 | 69, 49 | 68.3 |

The cap and the slope look free at a rate of 1%, and only move the loss to lower rates. A flat limit of one point lost 20 points of foreign recall in the unit test, which has about 60 held-out frauds.

On `issuers` (13 banks), the new limit gained 1.9 points of AUPRC and 0.7 of the mixed one, and lost 4.5 of foreign recall. For `mlp` on five of its banks, it gained 1.7 and 1.0, and lost 2.
From an untrained version on ULB (nine runs), the mean AUPRC rose from 0.657 to 0.683, against 0.796 for the trees. The holdout cannot show that harm: the random network has 0.23 to 0.46 there, and 0.02 later.

An independent test (by a model) found three gaps. After a backdoor alarm ended, the candidate could be a version from during that alarm, if the later ones were over a point below the best; such versions are now excluded.
Any gain of the fitted part, however small, bypassed the limit on the shared version; it must now exceed the margin. And that limit is per promotion, so the shared version can decline without bound.
That stays open: honest versions differ by 4 points at one bank, so a limit on the distance from the peak could stop all ties, and it has not been measured.

On real processes (seed 9706), the candidate also fell back from version 888 to the best one, 584, which won by 0.9 points on the holdout and lowered the foreign recall from 30% to 3%. An older version now needs a gain above the margin too.

### What still limits a new pattern
In a run on seed 9520, now with `--sample`, the two followers promoted all 19 candidates, and had the pattern's versions within four minutes. With `--gains-only`, one took 11 minutes and the other never did.
But the head's recall at the largest bank was 25% after one minute and 21% after 15, so my guess above, the annealed rate, was wrong. After five minutes it was 70 to 84% at the three banks that labelled the pattern, and 12 to 54% at five others.

The cause is a column that identifies the bank. Giving another bank's pattern records the `card_product` of a labelling bank raised their recall from 12 to 51%, 13 to 47% and 35 to 87%. No other category changed it by over 2 points.
Recent records get the identifiers of other records, but of the same bank, and columns with few values are left alone.

On one central model (two seeds), hiding each category of the newest records' copies with probability 1/2 raised the recall at the other banks from 31 to 47% and from 29 to 37%, at the same AUPRC.

### No change of the training removes the limit
The benchmark's 12 banks were then simulated under the aggregation rule, with their real files and blocks, 64 steps per update, and the pattern from 200 s. Each cell is seed 9520, then 9706, at 400 s. The recall is the head's, averaged over the
nine other banks. An *oracle* knows which records have the pattern, so its row is an upper bound for a kind of remedy.

| Training | Recall | AUPRC |
|---|---|---|
| Unchanged | 33, 45 | 45.9, 53.9 |
| Each category of the newest records' copies hidden with probability 1/2 | 36, 39 | 46.4, 53.9 |
| All of them hidden (at 500 s, where the unchanged run has 36, 46 and 46.6, 54.2) | 32, 47 | 47.6, 53.5 |
| Each category of every record hidden with probability 1/4 | 36, 42 | 45.6, 54.0 |
| Columns with few values hidden with probability 1/2 | 34, 51 | 44.5, 53.5 |
| `card_product` always hidden | 41, 47 | 43.9, 52.8 |
| A quarter of the copies' values replaced with a legitimate record's | 24, 30 | 45.3, 54.0 |
| 16 copies instead of 4 (at 500 s) | 46, 51 | 43.6, 51.6 |
| Both | 53, 44 | 43.6, 52.1 |
| No weight decay | 31, 41 | 46.2, 53.7 |
| A fraud margin of 8 | 35, 42 | 44.3, 53.0 |
| Oracle: the copies get the categories of all banks | 44, 48 | 46.2, 53.6 |
| Oracle: new values of the own bank in all columns but the pattern's | 45, 51 | 46.0, 53.6 |
| Oracle: the same, with values of all banks | 59, 53 | 46.3, 53.7 |
| Oracle: five times the weight | 47, 54 | 45.5, 53.8 |
| Unchanged, and **scored** with every category hidden | 49, 59 | 38.3, 45.3 |

**Wrong guess:** that the bank's categories were the cause. They are worth 3 to 11 points. The bank's numbers, memorizing 45 records, and the pattern's small weight are worth about as much each, and on seed 9706 the labelling banks themselves reached only 56%.
The gain of hiding on a central model did not carry over. My explanation, which is not tested: only the other banks train their own categories, and their records never show the pattern. So the training is unchanged.

### Scoring without categories
The last row needs no training. The adapted model therefore adds the calibrated odds of that variant, H, to those of the shared version, S. The same two heads, adapted at six other banks:

| Shared odds | Recall on the new pattern | Foreign recall on the generator's patterns | AUPRC |
|---|---|---|---|
| S (before) | 22, 32 | 53, 57 | 57.0, 57.3 |
| 2S | 24, 35 | 54, 59 | 56.3, 56.6 |
| H | 31, 46 | 50, 54 | 56.0, 56.2 |
| S + H | 32, 46 | 54, 58 | 55.7, 56.0 |
| **(S + H) / 2** | 29, 42 | 52, 57 | 56.5, 56.9 |
| The odds of the mean of both scores | 27, 41 | 51, 56 | 56.5, 56.9 |
| S's score minus 0.3 times the fitted score | 28, 40 | 55, 59 | 55.1, 56.3 |

It costs half a point of AUPRC and 0.05 ms per record, and helps only patterns whose categories are ordinary. The goal is still missed. What stands in the way is in the oracle rows: with the tie to the banks removed entirely, 45 frauds give the head 53 to 59%.
A remedy must give a new pattern more weight without giving it to the false disputes among the newest frauds, as the 16 copies do.

On real processes with seed 9961, three deployed models reached 59, 11 and 46%, while the head had 57 to 67%. The run shared two cores with other tests. The head then overfitted by 2.4 points, which raised no alarm under the
[new rule](bugs/missed-and-false-alarms.md#honest-drift), but the candidate fell back to the best version. The second bank kept a version from the pattern's first seconds. So drift is a second limit, and it is the optimizer's:
in the simulation, 256 steps per update were 2.5 to 3.5 points below 64 steps after 500 to 600 s.

### Speed
At 40 million records, parsing four files at once lowered `adapt` from 91 to 93 s to 65 to 66 s (three simultaneous runs each, on four cores each). The largest remaining part is LightGBM's single thread: 23 s in a profile with 2 million records.
It could overlap the fine-tuning, which was not needed for the goal.

### Faults found with a bank's own files
| Fault | Evidence | Remedy |
|---|---|---|
| `follow` promoted a model of inverted labels | It beat the deployed model on those labels, 1.00 to 0.98. Misaligned labels give a tie, which a newer version wins | The blend refuses over two thirds of frauds, or a log-likelihood gain within chance |
| Precision at k was that at 2k | The holdout has half of each day's records | It gets k/2 alerts |
| `--score-column` was rounded like a feature | Adding 1e9 lowered its AUPRC from 0.14 to 0.01 | The ranks of the raw values |
| `--training-data` could overlap DATA | The baseline had 0.82 where the shared version had 0.63 | It is refused like an adapted model |
| Changed weights of the fine-tuned copy were scored | Only the shared version was checked | A checksum |

### Misaligned labels with few frauds
`volary adapt` ran on banks of `payments` and `issuers` (seed 9981) with 5 to 15 held-out frauds. A central model of seven of the eight banks stood in for the shared version. AUPRC was measured on 30,000 new records.

| Labels and version | Runs | Refused | Adapted minus shared, in points: mean, worst |
|---|---|---|---|
| True, after 1,000 steps | 38 | 0 | +8.6, 0.0 |
| True, after 30 steps | 38 | 0 | +10.8, -0.1 |
| True, untrained | 36 | 0 | +19.6, +1.2 |
| Shuffled, after 1,000 steps | 36 | 31 | -15.2, -39.6 |

The five accepted runs gained 1.2 to 4.1 in log-likelihood, and true labels gained as little as 2.2. No threshold separates them, so it stays.

### Precision at a small k
Half of the records with half of the alerts is a biased estimate. With one fraud and one alert a day, a perfect score gets about 0.5, because half of the days have no held-out fraud.
The worst bias is 0.4 / sqrt(k), when a day has k frauds, so `compare` now refuses a k below 100 without `--training-data`.
With `--training-data`, all four figures equalled a separate computation in NumPy to six digits, also with ties and missing scores.

## Fresh seeds
Of the three fresh runs in the manual, one missed a goal: on `payments` 9964 the targeted bank's adapted model lost 2.4 points to false labels. It lost 3.0 to sign flippers, who do not aim at it, and its shared version lost 2.2 in both cases.
The cause was not isolated. The bound on the shared odds' cost includes the holdout's sampling error, so it allows such a difference at a small bank.

## Results with the earlier blend
100 banks after 900 s, `payments` and `issuers`, seeds 910 and 911, with no attackers, sign flippers and false labels aimed at one bank. Of the banks, 91 to 100% held the floor, and 90 to 100% by records. The ten largest were 4.7 to 8.8 points
above their LightGBM, and foreign recall was 53 to 75%. The targeted bank lost at most 2.1 points (4.3 on the tuning seed). With `mlp` on 30 banks (seed 950), 81 to 85% held the floor.

## PyTorch modules
The components and the blend are the reference model's. The trees read the module's own inputs, so a user writes no second feature pipeline. A second
network as the local model was 1.4 to 2 points behind the trees in the first table. Privacy is marked on submodules, not on tensors, because
`Module.to` replaces buffers and `deepcopy` drops a parameter's attributes. Adam steps on float32 copies of 16-bit parameters: in bfloat16 itself, a small
network's fine-tuned AUPRC was 0.50 instead of 0.68.

## Format
Trees are stored as complete binary trees in arrays. Scoring then needs no LightGBM, parses no model text, and ONNX needs only
standard operators. Categories enter as out-of-fold fraud rates by hash bucket, which the same operators can look up.
All tensor names have a prefix, so that release 0.7.0 refuses the file instead of scoring with the shared part alone.
