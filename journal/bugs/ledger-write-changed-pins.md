# One replica's write to the ledger changed the pins, rolled back, and declared payloads lost

**Found by** the project's own list of limits, and shown for the pins by an independent tester of the guards (a model). The [first fix](ledger-write-readmitted-a-member.md) covered only rosters.

**Symptom.** After a replica had put an empty list through its own etcd member, a pin was gone at every replica. Honest replicas also signed a rollback that no admin had requested,
and a step that rejected stored updates as `payload_unavailable`. A false number in the answer to a rollback was saved, and could exceed the next epoch's number.

**Cause.** Only the TLS connection to one replica proved the admin's request, so the others had nothing to check.

**Fix.** `AdminVerifier` filters each change of the ledger, as the verifiers of the roster and the evaluation do.

- The admin reads the certified `PinList`, and signs its successor. A replica takes any list of its epoch with a higher number, so it may skip revisions. One that holds a later list than the ledger writes it back.
- A rollback needs a `RollbackApproval` for its restored version and the head that the admin saw. It holds for one rollback within 1,024 versions, which also bounds the number that the command accepts.
  The list of rollbacks only grows, and a signer compares the seal with it.
- The signer must be listed in a roster that the replica has not seen superseded, so a revoked admin's key is of no use.
- The checks begin with the first seal of rule version 9, which needs every replica upgraded. Each unsigned write compares that key, so none lands later. The pins of that moment are list 0.
- Before a step, a replica fetches each payload that the seal marks as destroyed. If it gets one, it removes the mark. Refusing to sign instead would stop the store after an honest mark and a late upload.

**Rejected.** A signature on each pin or unpin needs a key for every version that was ever pinned. A switch in the roster needs another upgrade step, and leaves the stored pins open until an admin takes it.
A number in `StateStatement` would make every roster read fail while two replicas disagree on it.

**Not fixed.** Invented inbox entries still count towards K, as truly destroyed payloads do. A trainer's signature in the entry would not help, since a replica can withhold the payload of a real update.
Requiring K readable payloads would delay or reject a whole buffer for each lost one. Nobody signs the lost numbers, which a halt writes. A replica can delay the switch by reporting rule version 8.

**Cost.** One more certified read for each pin or unpin. Two concurrent changes of the pins conflict, and one is repeated. About 700 bytes of ledger for each rollback, and the file `verified_changes`.
Commands of 0.8.0 cannot pin or roll back after the switch.

**Tests.** `tests/store/test_admin_signatures.py`, and `test_payload_that_a_replica_declares_lost_is_merged` in `tests/store/test_faulty_ledger_writer.py`, which also has the two open cases.
The interleaving test now also allows an amendment that only removes marks of payloads that a replica has, which some of its schedules make after a late upload.
It has no signatures, so `test_admin_signatures.py` shows that the comparisons of the roster and the rule version are necessary.
