# A replica that returned during a stall reported commits that had not happened

**Found by** an independent tester of the dashboard (a model).

**Symptom.** After a pause of 90 s, a replica reported 1 s since the last commit and dropped the stall alarm, although
nothing had merged for 80 s. A restart after a rollback had the same effect.

**Cause.** The replica took the time at which it learned of a merge as the time of that merge. At a start it took the last
seal, even if that version merged nothing.

**Fix.** The last merge is dated by its seal, but no earlier than the last read that did not show it. A running replica reads
every 0.1 s, so another replica's clock matters only after a start, a pause or a partition.

**Cost.** After such a gap, the age includes the step's duration and the difference between the two clocks.

**Test.** `tests/store/test_commit_time.py`.
