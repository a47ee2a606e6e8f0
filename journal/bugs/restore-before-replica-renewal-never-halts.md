# A backup from before a replica's renewal never halted

**Found by** an independent tester of the recovery tools (a model).

**Symptom.** The restored store stayed 25 versions below its trainers without a halt, and `store recover` reported success.

**Cause.** The store ignored a witness whose certificate the restored roster did not list. `store recover` did nothing
unless the store was halted.

**Fix.** A replica also accepts a witness under a certificate of its own member ID that has its key or was issued after its
own. A client whose witness is above the head presents it to every replica, so it reaches the signer. `store recover`
[restores the lost roster](restore-undoes-revocation.md), and fails if it finds nothing to do. A request ID keeps its retries
successful.

**Rejected.** Accepting every certificate that no earlier roster has revoked. An ECDSA signature has a second valid form, so
a revoked replica can give its certificate another fingerprint.

**Cost.** `store recover` on a healthy store exits with 1, so the control run of the reverted-disk script needs a copy that
tolerates this status. A witness of a replica whose addition was lost counts only once
`store recover` has restored that roster.

**Tests.** `tests/operations/test_recovery.py`: `test_head_signed_with_a_lost_certificate_halts_the_store` and the next one,
and `test_recovery_of_a_running_store_is_refused_but_a_retry_is_not`.
