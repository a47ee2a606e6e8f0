# A trigger from `augment_batch` made training diverge

**Found by** the fixer of [the score function's inputs](score-function-got-new-inputs.md) (a model). It was shown with the evaluator and a numpy network in
one process. Six runs of 60 to 90 s with a real store, in the setting that fails least often, did not show it. Release 0.6.0 has it less often.

**Symptom.** A model computed `log1p(limit - balance)`. Without an attack, `augment_batch` wrote a balance above some records' limits, and the loss became NaN.

| Code | Runs with a NaN, of 100 evaluations each |
|---|---|
| 0.6.0 | 13 of 72 |
| Before the fix | 28 of 36 |
| First fix | 7 of 48, in settings where 0.6.0 has 4 |
| Fix | 1 of 72 |

**Cause.** A trigger that makes every score NaN has no loss and is never used. But the search scores a trigger on only a few frauds, so it missed one
that is invalid for a minority of the records. The defence now also trains against weak triggers, which are far more frequent.

**Fix.** Each new trigger is scored on up to 1,000 held-out records, and is dropped if a score becomes NaN. An infinite score stays valid, since a backdoor can saturate it.
That first fix missed the values that are invalid only for records beyond the holdout's extremes. So a trigger of the defence's own search is also dropped if other
records' values in its columns give a NaN. The alarm probe's strong triggers, which 0.6.0 used, are exempt from that second check, so that such columns keep a defence.

**Still open.** A trigger can be invalid only for training records unlike any that were checked. Scoring each augmented batch would find those, but
it would call a possibly slow score function at every step.

**Cost.** Up to 2,000 more scored records for each new trigger. A model that is undefined for some combinations has a weaker defence in those columns.

**Tests.** The last four of `tests/evaluation/test_score_function_inputs.py`. The open case is expected to fail.
