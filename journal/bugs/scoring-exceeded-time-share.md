# Holdout scoring took more than 8% of the time

**Found by** an independent tester of the successors and the SDK (a model).

**Symptom.** With 1 to 4 ms per record and two versions per second, scoring took 10 to 19% of a trainer's time.

**Cause.** While an evaluation ran, the time since the previous one counted as idle, so the next version became due at once. The cost was also
estimated by the shorter of the last two evaluations, although some searches run only in every second one.

**Fix.** A running evaluation is no idle time, and the estimate is the lower mean of the last two pairs of evaluations. The tester's
12-minute measurement was not repeated; under a simulated clock, 0.5 to 4 ms per record now take 5 to 7%.

**Cost.** Trainers with a slow score function evaluate less often.

**Tests.** The last two in `tests/evaluation/test_time_limit.py`.
