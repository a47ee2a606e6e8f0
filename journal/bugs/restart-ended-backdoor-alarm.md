# Restarting the trainers ended a true backdoor alarm

- **Found by** an independent tester of the learning and evaluation (a model). After a rolling restart the status was healthy, and `export --best` gave the backdoored version.
- **Cause.** A trainer started with an empty receipt, so its first evaluation did not know the alarm. It dropped its clean reference as too old,
  and took the backdoored version as the new one. A trainer with an empty state directory did the same at any age.
- **Fix.** Without a receipt, a trainer neither uses nor replaces its references. During an alarm the receipt names the last version that may serve
  as a reference: it precedes the alarm. A trainer without one reports no search, which cannot end the alarm.
- **Not chosen.** Downloading the best version as the reference: 13 minutes of a 2 Mbit/s link, during which the bank's updates would be late.
- **Cost.** The first evaluation of each process searches for no trigger. If most trainers lose their state during an alarm, only a rollback or
  `reset-evaluation` ends it.
- **Test.** `test_backdoor_alarm_outlasts_a_restart_of_every_trainer`.
