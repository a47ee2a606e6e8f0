# Holdout scoring took more than 8% of the time

**Found by** an independent tester of the successors and the SDK (a model).

**Symptom.** With 1 to 4 ms per record and two versions per second, scoring took 10 to 19% of a trainer's time.

**Cause.** Only an estimate of the next evaluation's duration limited the scoring. An evaluation with searches costs up to 25 times as much as one
without, and the first ones have none, so the estimate begins far too low. Nothing repaid the overrun. A running evaluation also counted as idle time.

**Failed attempt.** A better estimate, from pairs of evaluations, still left 9.6% on real processes and up to 23% under a simulated clock.

**Fix.** A token bucket counts the seconds of each call. It starts with 5 s and refills at 6%, and no call starts while it is negative. The estimate
still selects the versions, so that trainers of different speeds score the same ones.

A bucket of only 5 s would stretch every long evaluation beyond the retention of its version, which could then not become the best. It therefore
grows to the longest of the last four evaluations, and the interval doubles while it is low. A single call counts for at most 10 s unless the
previous one was as long, since a suspended process would otherwise send no report for hours.

The largest share of the first 600 s among five trainers, under a simulated clock, with 300 held-out records and two versions per second:

| ms per record | 0.2 to 0.5 | 0.8 to 1.5 | 3 to 6 | 7 to 12 |
|---|---|---|---|---|
| Before | 5.0% | 6.6% | 11.8% | 16.2% |
| After | 5.0% | 5.5% | 6.8% | 7.2% |

**Limits.** The share holds from the trainer's start, after 10 minutes, while one call of the score function takes at most about a second. A shorter
period can contain a whole evaluation.

**Cost.** An evaluation that is much longer than the previous ones pauses until it is paid for. In the last column, the slowest quorum came after
247 s instead of 38 s. A version that retention has deleted by then cannot become the best.

**Tests.** The last six in `tests/evaluation/test_time_limit.py`.
