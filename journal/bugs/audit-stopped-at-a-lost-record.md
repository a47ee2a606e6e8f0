# An audit stopped at a record that a restore had given up

**Found by** the developer of the restore (a model), who recorded it as an expected failure.

**Symptom.** After a restore without one old record, `volary audit` ended with `not_found`, so no later version could be audited in full.

**Cause.** The audit required every record of a page.

**Fix.** A record that no replica serves is the finding `record_missing`, and the audit checks that version's links and all later versions. It still fails: the ledger's list of records that were given up has no signature, so it cannot excuse one.
No position is saved after that finding, since a replica's answers can cause it.

**Still open.** Archiving stops at that version, and the audit fails for it each time unless an earlier position lies beyond it.

**Test.** `test_audit_continues_after_a_record_that_a_restore_gave_up`.
