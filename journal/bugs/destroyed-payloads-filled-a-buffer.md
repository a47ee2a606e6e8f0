# Updates that do not exist filled a buffer

**Found by** the project's own list of limits. An [earlier fix](ledger-write-changed-pins.md) left it open.

**Symptom.** A replica wrote two invented inbox entries beside one real update. With K = 3, the honest replicas marked the two payloads as destroyed, and merged the third alone. With colluding trainers, the filter then has no honest majority.

**Cause.** A destroyed payload counted towards K, so that losing one would not cost the others a version.

**Fix.** A replica signs a step only if it reads no update, or at least K. If a seal has fewer, the replica defers them, as it does those that it cannot reach. That version only rejects the other entries.
So a seal that a replica has written below K no longer stops the store either. From rule version 9, `audit` does not count destroyed payloads.

**Rejected.** `is_discarded` would reject every honest update of the buffer. A trainer's signature in the inbox entry does not help, since a replica can withhold the payload of a real update.

**Cost.** If a payload is truly destroyed and the rest are below K, they wait for the next full buffer, and are one version staler. No format changed.

**Tests.** `test_invented_updates_do_not_fill_a_buffer` and the next, and `test_buffer_below_k_is_not_signed`, in `tests/store/test_faulty_ledger_writer.py`. The interleaving test now requires K merged updates without the destroyed ones.
