# The dashboard made false or contradictory statements

**Found by** an independent tester (a model) that used the page in a browser.

| Statement | Cause | Now |
|---|---|---|
| "Newest 0.740" and "Best 0.720" beside a change of -0.085 | The figures weight trainers equally, and the change by frauds | The page says so when they disagree |
| One version as "Newest 0.775" and "Best 0.794" | The best is measured again in later evaluations | One figure per version |
| "Best" beside a negative change | See [`change`](change-omitted-harmed-banks.md) | It must be positive |
| "Rejections by reason: None" for an observer | Other banks' reasons are hidden | A row counts them |
| "No replica has answered", with a frozen or restarted `volary dashboard` | A request for the data cannot tell who hangs | The page probes its own server |
| No storage nodes | No table | They are listed |
| "0 of 3 replicas ready; commits need 2" while commits continued | A repairing replica serves | The text counts those too |
| "No version has been evaluated yet" after a reset | The figures were empty | "since the last reset or rollback" |
| An old rollback as the cause of recent lost work | All reasons were listed | Those of rollbacks are left out, as in the count |
| "Since last commit" beside a later rollback | It is the age of the last merge | It is named so |
| "2 of 2" active without an answer | The bank table ignored the age | "unknown of 2" |

**Cost.** While the page has no fresh answer, it requests its style sheet twice a second.

**Test.** `tests/operations/test_dashboard_statements.py`.
