# One week with few frauds emptied the holdout for 120 days

**Found by** an independent tester who did a bank's work (a model), in release 0.8.0.

**Symptom.** A bank with immediate labels had one week at 40% of its usual fraud rate. Sixty usual days later its holdout was empty, 150,000 records waited, `calibrate` failed, and the status was healthy.

**Cause.** A deficit of frauds applied the default maturity period, and the next refresh took the applied period for the decision of the first start.

**Fix.** The decision has its own field. During a deficit, labels that were final stay so, newer ones wait, and the status shows `pending_labels`. A state of 0.8.0 whose window lies after its final labels gets its waiver back.

**Rejected.** Ignoring the deficit would count pending labels at a bank that starts with a complete extract and then adds daily files. Applying 120 days only during the deficit would still empty the holdout for that time.

**Test.** `test_quiet_week_keeps_the_holdout_and_is_reported_while_it_lasts` and the two tests after it, in `tests/fraud/test_split_stability.py`.
