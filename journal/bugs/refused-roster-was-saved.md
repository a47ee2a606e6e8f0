# A client saved a roster that the store had refused

**Found by** an independent tester of the guards' fixes (a model).

**Symptom.** A replica kept the signed roster of a refused revocation, which left two replicas, and served it while it refused `/v1/state`. `consortium show` saved it, which locked the member out.

**Cause.** The roster that adds a second replica needs no certificate. That exception applied to any roster with two replicas, and was decided before the saved roster was loaded.

**Fix.** The exception needs a parent with one replica, and a saved roster with at most two. The other replicas are always asked before such a roster is returned.

**Cost.** A store of two replicas that did not grow from one shows its roster only while both serve.

**Tests.** `test_new_process_refuses_an_uncommitted_roster_of_two_replicas` and the test after it in `tests/client/test_roster_trust.py`.
