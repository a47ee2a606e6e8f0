# A replica's wrong clock made trainers score most versions

- **Found by** an independent tester of the core (a model), with one of three replicas 10 minutes ahead.
- **Cause.** A version was due if its seal time was in a later interval than its parent's, which held at every change to the replica that is ahead.
- **Fix.** The time is compared with the latest of the last 64 seal times that is not above it. Each clock then contributes its own intervals.
- **Not chosen.** The maximum of all seal times: after a clock that was a day ahead is corrected, nothing would be evaluated for a day.
- **Test.** `test_replica_with_a_wrong_clock_adds_at_most_its_own_intervals`.
