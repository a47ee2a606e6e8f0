# Adding a revoked ID again restored what the revoked key had done

**Found by** three independent testers (models), of the core, the access rules and the administration commands.

**Symptom.** The revoked key's pending update was merged, and a revoked aggregator's false alarm returned.

**Cause.** The step and the reports tested only whether the current roster lists the member ID.

**Fix.** Before a roster adds an ID, the replica clears what the ledger holds under it. A marker withdraws its verification
report. If it has a pending update, the replica seals a version under the roster that still lacks the ID, and waits for its
commit. That version merges nothing, and other trainers' updates move to the next buffer. A save that outlasts the revocation
is refused, and replicas drop a revoked trainer's holdout reports.

**Rejected.** Recording the certificate in the inbox entry: the step and the audit would need it, and 0.6.0 could not compute
such a version. Counting only reports with a listed certificate: a routine renewal would end a true alarm.

**Cost.** One empty version, only if the ID returns before the next commit. At most 32 earlier updates fit in that
transaction, and the rest are rejected as `buffer_discarded`. A replica of 0.6.0 accepts the addition without these steps.
`revoke --old-certificates` does not end the membership, so it withdraws nothing.

**Test.** `tests/store/test_readmission.py`.
