# A first read returned an old head

**Found by** an independent tester of the core (a model).

**Symptom.** After `volary rollback` had printed version 8, `volary export` wrote version 6, which the rollback had undone.

**Cause.** A poll read the ledger only if `after` was above the replica's published head. A client without a witness
polls without `after`, so it accepted a head that a replica with a broken link had published up to 5 s earlier.

**Fix.** A poll without `after` passes a barrier and waits until the replica has indexed that head. A replica that cannot
do so fails, and the client asks another. The status and the dashboard, from which `--best` is read, also read from a
quorum first. A trainer with an empty state directory therefore never reads a lower version than it had.

**Cost.** One batched etcd round trip for a first poll or a status. Long polls are unchanged.

A trainer on [an old copy of its state directory](old-state-directory-reads-lower-version.md) is a separate case.

**Test.** `tests/store/test_first_read.py`.
