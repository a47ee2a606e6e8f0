# The dashboard and the status made small wrong statements

**Found by** an independent tester of the dashboard (a model).

| Statement | Cause | Fix |
|---|---|---|
| "No replica has answered", with a revoked file or a stopped viewer | Every failed request had one text | The page names a refusal, and its own server |
| Too few active trainers while versions commit after an outage | Trainers could not poll during it | They are `unknown` for 10 s |
| A bank has 0 active trainers without a quorum | `unknown` counted as inactive | The count is `unknown` |
| No version was evaluated, at a replica that restarted alone | It showed its empty view | The figure is unknown |
| "not seen" beside a recent merge | Contacts are kept in memory | "none since the replicas started" |
| The tile and the line below it differ | The tile counted revoked and stale updates | Both use `mergeable_count` |
| "Best" below "Newest" | The rule was only in the manual | The page and the status state it |

**Cost.** `too_few_trainers` starts up to 10 s later after a restart or an outage.

**Tests.** The tests of the health line, unknown figures and the tile in `tests/operations/test_dashboard.py`, and those of
reconnection and the buffer line in `tests/operations/test_health.py`.
