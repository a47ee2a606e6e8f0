# The trigger defence often undoes only a part of a backdoor (partly open)

**Found by** the project's own repetition of a test on other batch seeds.

**Symptom.** Under `unseen_trigger`, recall on triggered fraud falls from 70 to 1 without the defence. With it, seven batch seeds end at
36, 48, 75, 96, 61, 61 and 64. The target is a loss of at most 10, and the test ran one seed that met it.

**Cause.** A trainer trains against a trigger only if its loss exceeds the allowance for honest training by 0.3. Most trainers find the
true values, but measure an excess of 0.1 to 0.2. Their reference then advances and absorbs the backdoor. Triggers of over three values,
or from the start of training, are not found at all.

**Failed attempts.** Mean and lowest recall of those seeds, against 63 and 36:

| Change | Recall |
|---|---|
| Always keep the newest trigger | 57, 41 |
| Also accept any positive loss while a trigger is active | 53, 19 |
| The same with the three strongest and the three newest | 46, 19 |
| Write each value of a trigger with probability 0.75 | 53, 23 |
| The same, and keep the newest | 61, 39 |
| Add up the losses of consecutive probes | 50, 32 |
| The same, and keep the newest | 56, 27 |

**A second cause.** The alarm's search always returns three values, so it adds a spurious one to a trigger of two. The model then learns to
tell the defenders' trigger from the attackers'.

**Fix for the test's case.** The defence has its own search, with no fixed width, on numbers, categories or both in turn. It measures the lost
share of a fraud's margin, which rises before recall falls, and the triggered share of the frauds grows with that loss. Strong triggers of the
alarm's search are still used: without them, one run of `numeric_trigger` ended at 45 instead of 78. All five batch seeds then lost under 2 points,
with each of three OpenBLAS kernels.

**The test's data was favourable.** After the [second design of the weight decay](../weight-decay.md#the-second-design), batch seed 0 lost 11 points with the kernel
Haswell, which OpenBLAS selects on processors without AVX-512. It passed with SkylakeX and Sandybridge. A trace of that run shows the first cause: the sampled pools hold
only weak or unrelated triggers, and recall stays at 58. Loss of recall with Haswell, where a negative loss is a gain:

| Runs | First decay: mean; range; runs over 10 | Second decay |
|---|---|---|
| The test's data seed, ten batch seeds | -20; -26 to -14; 0 | -14; -21 to +11; 1 |
| Six other data seeds, two batch seeds each | +6; -6 to +23; 4 | +8; -7 to +20; 4 |

On other data both decays end at a mean recall of 64, so the first was not restored. The tests now select Haswell on every x86-64 processor, and the limit and seeds are unchanged.
With that kernel, disabling numpy's AVX-512 changed no result of the reference model. PyTorch's results still depend on the processor, by under 1 point in two settings of MKL.

With the full final rate, the same numbers of runs lose -20 to -7 and -7 to +26, and 7 of the 22 lose over 10. `numeric_trigger` loses 25 to 34 on four batch seeds.

**A third cause.** A trainer's rate for a table row that its records lack is 2% of the full one. Once the rule
[counted only the largest step](attackers-outvote-one-bank.md) in a rare row, the defenders lost 12 to 22 points under `unseen_trigger`. A row's rate now grows with the squared
share of triggers among its reads. On `payments` the recall then ends above its value before the attack, and on `clusters` 10 to 15 points below it, ten rounds after the start.
Without the square, false triggers in common categories cost seven honest banks 2 points of AUPRC.

**Still open.** Other triggers lose over 10. Before that change, the final recall with 100 trainers on `payments`, from single runs:

| Trigger, seed | Attackers absent | Before | After |
|---|---|---|---|
| `combination_trigger`, 1302 | 85 | 56 | 68 |
| `numeric_trigger`, 1302 | 93 to 98 | 88 | 78 |
| `numeric_trigger`, 1303 | 79 | 44 | 61 |
| `numeric_trigger`, 1102 | 75 | 63 | 64 |
| `wide_trigger`, 1302 | 85 to 90 | 34 | 55 |

**Cost.** Honest runs lose up to 0.8 points of AUPRC on three new seeds, and a simulation with evaluation takes about 15% more CPU time. Both were
measured together with a search for [foreign categories](attackers-outvote-one-bank.md), which was then undone.

**Further attempts.**

| Change | Result |
|---|---|
| Weight the alarm's triggers by margin, with or without their best pair of values | Over 10 points lost in about half of the small runs on four data seeds |
| Also search against typical values alone, which finds a trigger that every version has | Far better on `wide_trigger` in a first version (99 and 50, against 51 and 31), but honest runs lost 1.7, 0.9 and 1.9 points of AUPRC |
| Replace the reference less often | 41 to 74 instead of 26 to 44 on the failing data seed. Not kept, since the alarm is calibrated for the present interval |
| Give the defence its own reference, one or three replacements older than the alarm's | Mean recall of six runs on four data seeds rose from 68 to 70 and 73, but the lowest fell from 47 to 40 and 34. It also needs disk for more copies of the model |

**Tests.** In `tests/testbed/test_simulator.py`, `test_trainers_undo_a_trigger_backdoor_that_the_rule_lets_through` applies its limit to
each of five batch seeds. `test_trainers_undo_a_trigger_backdoor_under_the_default_rule` shows the third cause. Batch seed 0 passes again
since the [lower final rate](sparse-updates-slow-matrices.md) was undone, which is no fix of the defence.
With the rule of release 0.8.0, batch seeds 0 to 4 lose 6.4, 10.1, 13.7, 12.9 and 18.8 points there, against a limit of 10. Since the [L1 penalty](few-frauds-were-memorized.md#the-penalty-is-the-default), batch seed 4 passes by chance.
Batch seed 0 and `test_trainers_undo_a_trigger_backdoor_on_other_data` are expected to fail.
