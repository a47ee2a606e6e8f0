# Scoring a large holdout stopped the commits

- **Found by** an independent tester of the clients (a model), with 400,000 records and 0.2 ms per record.
- **Cause.** All trainers score the same version, each inside one call of `synchronize()`, so none could submit for 80 s.
- **Fix.** A call scores batches for at most 5 s and restores the parameters. The next call resumes. The figures are the same.
- **Limit.** The trigger searches that follow needed [a fix of their own](probe-ignores-time-limit.md).
- **Test.** `test_long_scoring_is_spread_over_calls_and_gives_the_same_figure`.
