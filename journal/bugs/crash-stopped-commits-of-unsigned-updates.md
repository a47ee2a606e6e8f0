# With trainers of 0.7.0, one crash stopped all commits

**Found by** an independent tester of the trust fixes (a model). No release had it.

**Symptom.** With three upgraded replicas, four trainers of 0.7.0 and K = 4, 2 of 20 kills of one replica stopped all commits until it returned.

**Cause.** An [attempt against forged updates](upgraded-store-accepted-forged-updates.md) stored an unsigned update only from its trainer or from two peers, so each was on just two replicas at first.
If the crashed replica shared one update with each survivor, each refused the other's single copy, and neither could compute the step. The trainers polled a holder, so they did not upload again.

**Fix.** That attempt is undone. A replica cannot tell the last copy of an acknowledged update from a forgery. Accepting a single copy only beside an unreachable replica would keep the stall
if that replica returns with an empty disk, and asking for a second upload would keep it while the trainer is down. Always accepting one admits the forgery.

**Cost.** As in 0.8.0, one replica can forge an update before `require-certificates`, except of a trainer that has signed one. It could forge a whole commit in spite of the attempt.

**Test.** `test_unsigned_update_is_fetched_from_its_only_remaining_holder`.
