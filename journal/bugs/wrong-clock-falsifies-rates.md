# One replica's wrong clock falsified the rates

**Found by** an independent tester of the core (a model).

**Symptom.** With one clock 10 minutes ahead, a healthy replica reported 10 to 3,780 commits a minute while 150 committed.

**Cause.** Rates, intervals and the ages of outcomes subtracted seal times, which come from different replicas.

**Fix.** A replica dates each version by its own clock when it publishes it. Only versions that committed during a
start, pause or partition are dated by their seals, within the length of that gap.

**Cost.** For a minute after a replica's start, a wrong clock can still distort its rates.

**Test.** `test_wrong_clocks_in_seals_change_no_rate_or_age`.
