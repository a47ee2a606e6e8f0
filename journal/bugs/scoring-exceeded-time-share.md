# Holdout scoring took more than 8% of the time (partly open)

**Found by** an independent tester of the successors and the SDK (a model).

**Symptom.** With 1 to 4 ms per record and two versions per second, scoring took 10 to 19% of a trainer's time.

**Cause.** While an evaluation ran, the time since the previous one counted as idle, so the next version became due at once. The cost was also
estimated by the shorter of the last two evaluations, although some searches run only in every second one.

**Fix.** A running evaluation is no idle time, and the estimate is the lower mean of the last two pairs of evaluations.

**What remains.** An independent reviewer (a model) repeated the tester's measurement once, on a busy machine, and it still fails:

| ms per record | 0.25 | 0.5 | 1 | 1 | 2 | 4 |
|---|---|---|---|---|---|---|
| Share of 600 s, after 120 s | 5.9% | 6.8% | 6.8% | 8.1% | 6.3% | 9.6% |

Under a simulated clock, 1 to 4 ms per record take 5.5 to 7.3% over 50 minutes, but up to 14% of the same 600 s. At 8 ms the figures are
7.3 to 8.9%, and up to 23%. An evaluation with searches costs up to 25 times as much as one without, and the first ones have none, so the
estimate begins far too low. Later, one such evaluation alone takes 5% of 600 s at 4 ms. A budget of the time spent, instead of an estimate, was not tried.

**Cost.** Trainers with a slow score function evaluate less often.

**Tests.** The last three in `tests/evaluation/test_time_limit.py`. The last is expected to fail.
