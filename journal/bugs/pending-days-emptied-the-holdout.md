# Four pending days after lasting null labels emptied the holdout

**Found by** an independent tester of the fixes to the split and the scorer (a model), before their release.

**Symptom.** With 8% null labels from day 150 of 300, four new days without labels made everything from day 150 on pending. The holdout fell from 11,378 records to 0.

**Cause.** The newest records decided that labels were pending, but the period began at the first unusual share.

**Fix.** If the share was constant before the final fall, only the fall is pending, and the constant period is judged by its own fraud rate. A steady fall is still pending from its start.

**Rejected.** Cutting only where the share is under half would count the first half of a steady fall, whose fraud rate is up to twice the true one.

**Test.** `test_pending_days_after_a_lasting_share_of_null_labels_keep_the_holdout` and the test after it.
