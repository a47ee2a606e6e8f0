# The test bed reported a fork for a version that committed while a run ended

- **Found by** a model that repeated the real-time tests on oversubscribed cores. `test_default_rule_learns_under_an_attack_that_defeats_the_mean`
  failed in one of ten runs: `testbed/monitor read version 43 as ..., the chain has None`.
- **Cause.** Pending updates can fill one more buffer after the trainers are killed. The monitor recorded that head in the history, and was
  cancelled before it had downloaded the version. The store was correct.
- **Fix.** After the polls have ended, `ChainMonitor.complete_chain` downloads the versions up to the last recorded head.
- **Not chosen.** Recording a head only after its download would hide a head whose version the store never serves.
- **Tests.** `tests/testbed/test_monitor.py`. The checker and the scenarios are unchanged.
