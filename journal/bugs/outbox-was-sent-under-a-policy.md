# Updates without noise were uploaded under a privacy policy

**Found by** an independent tester of the SDK (a model), on real processes.

**Symptom.** An outage left an update in the outbox. The bank set `[privacy]` and restarted, and that process uploaded the update, which merged.
In a store that was upgraded from 0.7.0 and did not yet require certificates, a trainer of 0.7.0 ignored `require-privacy`, and its updates merged too.

**Cause.** The sender delivered any outbox, and nothing recorded whether an update was private. `require-privacy` did not ask whether old trainers were still admitted.

**Fix.** The state directory names the payload of the last private update. Before each upload attempt under a policy, the sender requires that mark, or its own
acknowledgement of the update, which proves that the store had the bytes. Otherwise it waits for the outcome if the store knows the update, and drops it if not.
A replica's word that it knows the update never causes an upload. Such an update does not return to the residual either. `require-privacy` is refused until `require-certificates`.

**Cost.** One more fsync for each private update. A private update that 0.8.0 left unsent has no mark, and is dropped.

**Tests.** `tests/privacy/test_outbox.py`.
