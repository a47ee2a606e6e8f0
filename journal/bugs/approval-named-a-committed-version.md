# A refused rollback's approval was used for a committed version

**Found by** an independent tester of the admin's signatures (a model), in 3 of 3 runs.

**Symptom.** `rollback 77` was refused at head 9. At head 34, a faulty replica wrote it to the ledger as version 11, an ordinary version. No head was certified until a restart,
and the pinned version 12 could not be exported until a restore.

**Cause.** An approval held for any of the next 1,024 numbers, and nothing compared the ledger's rollback with the chain.

**Fix.** A new rollback must follow its restored version and the epoch's first, be at most the next version, and agree with its manifest if that is verified. One that a replica takes earlier
stays unconfirmed in `verified_changes`, and is removed if its manifest refutes it. The replica then signs its head again, which the first attempt forgot.

**Rejected.** Refusing every new rollback at or below the verified head. The head and the rollbacks are saved in two files, so a crash between them would make a replica refuse a true one for good.

**Cost.** One more write of `verified_changes` per rollback. A replica that was stopped meanwhile uses a false rollback for up to 2 s after it is ready.

**Tests.** `test_approval_holds_only_for_the_next_version` and `test_rollback_is_removed_once_its_manifest_refutes_it` in `tests/store/test_admin_signatures.py`.
