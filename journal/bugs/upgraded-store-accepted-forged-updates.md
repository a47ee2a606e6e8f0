# An upgraded store merged a forged update, and health was silent

**Found by** the project's own list of limits, and shown by an independent tester of the guards (a model).

**Symptom.** After an upgrade from 0.7.0, one replica stored an unsigned update in a trainer's name, which was merged. `status` did not name `require-certificates`.

**Cause.** Trainers of 0.7.0 cannot sign, so the store accepts unsigned updates until an admin ends the upgrade.

**Change.** Health warns with `certificates_not_required` until then. That is no fix: the unsigned path remains, and a strict expected failure shows it.
The SQLite ledger no longer accepts an entry without a checksum beside entries that have one, which only a downgrade to 0.6.0 needed.

**Failed attempts.** Refusing every unsigned update stops a consortium from its first upgraded replica until its trainers are upgraded, which need upgraded replicas.
Storing one only from its trainer's own connection or from two peers refused the forgery, but [one crash could then stop all commits](crash-stopped-commits-of-unsigned-updates.md), so it was undone.
Until `require-certificates`, a commit has no certificate either, so that attempt still let one replica write any version.

**Tests.** `tests/store/test_certificate_requirement.py`, which also has both open cases, and `test_sqlite_refuses_an_entry_whose_checksum_has_another_revision`.
