# The reference trainer's update

## Problem

An update was the sum of 32 steps, or 4,096 records, while a period allows millions. A longer sum overshot, so later steps were pulled
back and gained nothing. On [streams](stream-benchmark.md), release 0.7.0 held 80% of central after 373 s and had 87% at 900 s.

Figures are simulated with a floating-point prototype of the trainer and the [step](normalized-step.md), without the filter's penalties:
100 honest trainers, `payments` seed 1 (the tuning seed), an update every 5 s. They are seconds to hold 80% of central, and the
share of central at 300 s. Each is one run, and differences under 10 s or 0.5% are noise.

## What limits learning

The start was the simplest update: the mean gradient at the global model.

| One change | Seconds | Share |
|---|---|---|
| None | 160 | 88.7% |
| Records dealt to the trainers at random | 156 | 88.5% |
| Four times the records | 158 | 89.2% |
| Dense updates | 149 | 89.8% |
| No clipping | 167 | 88.3% |

**Wrong guess:** that non-IID data or noise is the limit. Neither is. The loss is badly conditioned, and each round is one step.
After tuning the tensors' rates (74 s, 94.2%), these were the ways to precondition:

| Preconditioner | Seconds | Share |
|---|---|---|
| Kronecker factors of the pooled data (an oracle) | 59 | 97.3% |
| Each trainer's own factors | 83 | 90.4% |
| The same, strongly damped | 60 | 93.9% |
| Ten local SGD steps, rate 0.5 | 61 | 94.7% |
| The same at rate 1.5 | 88 | 89.6% |
| **Ten steps at rate 0.5, minus the trainer's mean step** | 48 | 97.4% |
| The same at rate 1.5 | 68 | 96.9% |
| Those steps with each trainer's own factors | 66 | 91.1% |

A bank's own factors weight its gradient differently from the others', which moves the fixed point. Local steps without their persistent
part match the oracle and need no statistics. With a moving average of h steps, their sum is h times the change of that average. So the
parameters solve a proximal problem by themselves, and no pull or step limit is needed. They undo the global model's last move where
the curvature is high, which damps exactly the directions that limit the server's rate.

## Each part

| Change from the above | Seconds | Share |
|---|---|---|
| No offset for the bank's fraud rate | 72 | 93.6% |
| Horizon of the mean step 10 or 120 steps instead of 40 | 60, 55 | 96.7%, 97.1% |
| The margins and slope of release 0.7.0 instead of the plain logistic loss | 62 | 96.1% |
| **Each tensor scaled to a fixed norm at the trainer** | 56 | 96.9% |
| No scaling at the trainer or the server, rate 20; rate 50 | 92; never | 96.8%; 72.2% |

The fixed norm costs nothing and widens the range of rates: 1, 2 and 4 gave 94.6%, 96.9% and 96.1%. The offset leaves the mean of the banks'
own AUPRCs unchanged (72.2 against 72.5), so it only makes scores comparable across banks. The margins cost a point, and stay because stored
models have their scale and the backdoor results rest on them.

**The offset first cost balanced accuracy** on data with 2% fraud: 92.4 against 95.3 on `rules`, in the product's simulator. Its reference
is a constant 0.5%, since nobody knows the pooled rate. Moving one log odds from the fraud margin to the legitimate one was the remedy. A loss with that
legitimate margin had 95.3. Data with far less than 0.5% fraud now has fewer scores above 0, so choose thresholds on your own data.

On ULB (0.17% fraud, 6 banks, seed 1), balanced accuracy is 88.4 against 91.1 under 0.7.0. The offset was the suspect, but with the old margins and no offset it is 88.9.
Putting the bank's rate into the fraud margin alone, at 2.5 times, would leave the threshold in place. It matched the offset's AUPRC within 0.6 points, left ULB at 88.4, and cost
`payments` over a point of balanced accuracy, so it was dropped.

## More work

| Records per update | Seconds | Share |
|---|---|---|
| 960 | 48 | 97.4% |
| 3,840 in 10 steps | 44 | 98.0% |
| 3,840 in 40 steps | 46 | 98.4% |

The prototype shortened its steps as their number grew. The first product version did not, and there more work was worse again: on a long path a
trainer fits its own patterns, so its mean step hides them. Slow banks have the longest updates, and lost most. The product's simulator, 24 trainers,
`payments` seeds 1 / 2, AUPRC at 300 s (slow banks' recall):

| Steps per second | Full steps, longer average | Full steps | **Steps shortened beyond 40 per update** |
|---|---|---|---|
| 1.28 | 67.5 / 69.8 (71 / 48) | | |
| 8 | 69.3 / 71.0 (60 / 36) | | 70.2 / 71.9 (68 / 43) |
| 36 | 68.6 / 70.3 (48 / 25) | 68.8 / 70.6 (55 / 30) | 70.3 / 72.1 (61 / 33) |

**Wrong guess:** that the average was too short for long updates. A path of 8 or 16 steps was as good as 40. The gain ends near 5,000 records per update.
Slow banks' recall still falls with more work, which is not explained. The fault showed first on held-out seed 900, and was fixed on seeds 1 and 2.
With the final defaults, seed 900 reaches 93.7%, 96.6% and 96.4% of central in 300 s at 1.28, 10 and 50 steps a second, and slow banks' recall is 75, 73 and 56.

**A path of 12 steps replaced that of 40.** On `issuers` seed 931 with 6 steps a second, 24 trainers reached 90.3% of central, against 86.1% with 40 steps and a
slightly shorter schedule. With a path of 10, going from 6 to 24 steps a second gave 88.6% and 88.4%. On `payments` seed 931, slow banks' recall at 300 s is 86 with 1.28 steps a second and 82 with 24,
also without the filter, while the share of central rises from 89.7% to 93.7%. The likely cause of the rest: with few steps, a fast trainer's update is mostly noise and a slow
one's is not, which favours slow banks. Larger boosts restored the recall (87), and [half-size updates](submit-interval.md#entries-against-rounds) give slow links the same weight without them.
A horizon of 24 steps instead of 48 gained nothing, and doubled the rejections of honest trainers among six banks.

## Vanishing gradients

An update had its full norm until the mean step was 200 times shorter. Once a small data set is fitted, that amplifies noise. On ULB, 97% of the legitimate records then had the lowest
possible score, and so had many new frauds. Thirty such updates of one bank erased a category of another bank.

| Largest multiple of the mean step | ULB seeds 930 / 931: balanced accuracy | Six banks, `payments`, long schedule: AUPRC (fall) | `issuers` stream |
|---|---|---|---|
| Release 0.7.0 | 91.1 / 91.5 | | |
| 30 or 40 | 90.2 / 91.1 | 52.4 (1.6) | 87.8% |
| **8** | 90.7 / 92.9 | 55.1 (0.6) | 88.6% |
| 8, and ULB's own fraud rate as the reference odds | 92.0 / 93.7 | | |

On untuned seeds 940 and 941, ULB has 93.4 and 91.1, against 91.9 and 90.2 under release 0.7.0. One of its test frauds is 0.46 points. The consortium's fraud rate would add about a point, and is not in the model specification: no member knows it when the model is created.
Noise on the frauds' numbers, or replacing a tenth of them, changed balanced accuracy by -1.9 to +1.3. A limit on the whole update instead of each tensor cost the stream 1% to 6%.
The table's limit is 30. At 12 it gained 2 points on six banks of `issuers`, and cost a `payments` stream about 1%.

## The first updates

On easy data with equal intervals, release 0.7.0 was 1.5 rounds ahead after three rounds. The new trainer was as slow under rule version 7, so the step was not the cause.
While banks agree, 32 sequential steps that also train the table gain more than their mean. 60 trainers on `clusters`, 10% sign flippers, AUPRC after about three rounds on seeds 930 / 931; and
100 trainers on a `payments` stream at 68 s:

| First updates | `clusters` | Stream |
|---|---|---|
| Release 0.7.0 | 60.8 / 51.3 | |
| Like all others | 53.2 / 40.1 | 61.6 |
| An initial server rate of 4 | 57.8 / 40.5 | |
| Four without the correction, at the fixed norm | - / 43.3 | 60.5 |
| One plain sum of 32 steps, with four times the table's rate | 59.9 / 48.5 | 61.9 |
| Two | 63.9 / 50.4 | 60.5 |
| Three | 66.8 / 55.7 | 57.4 |

**Not shipped.** With one or two such updates, the only bank with a pattern kept 44% to 47% of its weight instead of 79%, although the pattern was learned.

A PyTorch loop whose updates agree is also slower than under rule version 7, because the rate is lower: after 20 versions of four trainers, its loss was 0.31 against 0.23.
Less flattening did not change that. An initial rate of 3 or 3.5 with the same tail gave 0.27 and 0.24. A rate of 3 is [slower on realistic data](gap-to-central.md#an-initial-rate-of-3), and is not shipped either.

## Small data

Five times as many rounds memorize sooner. The product's simulator, 40 trainers with 20,000 records each, AUPRC at 900 s (largest fall),
with the server's first rate schedule:

| Embedding rows | `payments` | `clusters` | `rules` |
|---|---|---|---|
| Release 0.7.0 | 55.3 (0.3) | 78.4 (0.9) | 85.9 (0.1) |
| Rate by frequency only | 58.3 (0.0) | 75.4 (2.6) | 84.9 (0.4) |
| A shorter table update for trainers with few frauds | 56.5 (0.0) | 74.7 (3.1) | 83.0 (0.1) |
| **A tenth of the rate unless several frauds read the row** | 59.6 (0.1) | 76.4 (2.4) | 84.8 (0.1) |

The last costs nothing on streams, and replaces the rate that fell with the passes over the frauds. The fall on `clusters` remains.
It is not the table's alone: with the table frozen it was 4.4. Starting the weight decay earlier, or never, changed it by 0.2.

## Speed

At 1M parameters a record takes 154,000 floating-point operations, so a core with 88 GFLOP/s could train 575,000 a second. The optimizer alone trains 248,000 in
batches of 128, and half of its time is matrix products. Five real `volary train` processes on files of 1 to 2 million records ran 175,000 to 200,000 records per
CPU second, with reading, evaluation and an update every second, on a machine with three times more runnable processes than cores. At 50M parameters a record takes
4 million operations: the limit is 22,000 a second, and the optimizer trains 12,000. No kernel was written, since more records no longer improve the model.

On a core whose large products ran at 77 GFLOP/s, the 50M model trained 14,100, 12,000 and 13,500 records a second in batches of 128, 512 and 2,048, or up to 73% of the limit of 19,000. Finishing an update took 0.15 s.
200,000 a second would need 800 GFLOP/s, or hidden layers of about 128 units instead of 896. The effect of that width on learning was not measured.
