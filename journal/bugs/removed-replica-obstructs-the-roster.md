# A removed replica could keep a running trainer's updates for ever

**Found by** trying the documented limit of 10 minutes, with a removed replica that runs on a copy of its data and alters its answers.

**Symptom.** One that only served its last roster lost the trainer at the next confirmation, as documented. One that refused blob
requests, never finished the confirmation's request, or named a roster that does not exist, kept it, although the others were reachable.

**Cause.** The confirmation waited for every replica that it asked, then downloaded the new roster from the preferred replica, which was
the removed one. It also ran only after the roster that the head named had been downloaded.

**Fix.** The confirmation is its own task. Each roster comes from the replica that named it and takes effect at once, and a
replica's answers have a deadline. The interval is at most 9 minutes, so that the requests fit in the 10.

**What remains.** Until the next confirmation, a removed replica that lies still receives updates. A confirmation before each upload would
shorten that without ending it, and costs three quorum reads and often two handshakes per update.

**Test.** `test_running_trainer_leaves_a_removed_replica_that_obstructs_the_roster` in `tests/trainer/test_removed_replica.py`.
