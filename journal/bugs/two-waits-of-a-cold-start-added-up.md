# The wait for a silent replica and the wait for the newest log added up

**Found by** an independent tester of the core (a model). The [preference for the newest log](reverted-disk-beside-a-waiting-holder.md) caused it.

**Symptom.** Five replicas crashed. One stayed off, and the one with the newest log answered and then failed again. The other three served after 39 to 43 s, and
with a slow bank's uploads the first commit took 59 to 63 s.

**Cause.** The 23 s for the newest log began only after the 10 to 12 s for the silent replica.

**Fix.** They begin when the member first gets the report of that log. Its holder's own wait began earlier, so it has as much time as before when every replica answered.

**Test.** `test_wait_for_the_newest_log_runs_during_the_wait_for_a_silent_replica` in `tests/store/test_reverted_disk_partition.py`.
