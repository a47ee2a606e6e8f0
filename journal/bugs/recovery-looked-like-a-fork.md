# A trainer that was behind took a recovery of the store for a fork

**Found by** an independent tester of the clients (a model).

**Symptom.** During `store recover`, trainers whose download lagged exited with `ForkError`. Current trainers continued.

**Cause.** The download was repeated with the last polled head, which the recovery had withdrawn. It could reach the recovered store before the next poll did, and
received the new epoch's manifests, which are no ancestors of that head.

**Fix.** On such a mismatch the client polls the head. If the epoch has risen, the attempt fails as unavailable, and the trainer plans it again from the new head.
Within one epoch it is still a fork.

**Cost.** One poll before a fork is reported.

**Test.** `tests/client/test_download_during_recovery.py`.
