# An upgraded store merged a forged update, and health was silent

**Found by** the project's own list of limits, and shown by an independent tester of the guards (a model).

**Symptom.** After an upgrade from 0.7.0, one replica stored an unsigned update in a trainer's name, which was merged. `status` did not name `require-certificates`.

**Cause.** Trainers of 0.7.0 cannot sign, so replicas took a peer's word for an unsigned update until an admin ended the upgrade.

**Failed attempts.** The warning `certificates_not_required` changed nothing. Refusing unsigned updates of trainers that had signed one left out all others, and lasted only until a restart.
Refusing every unsigned update stops a consortium from its first upgraded replica until its trainers are upgraded, which need upgraded replicas.

**Fix.** Only the trainer's own connection proves the origin of an unsigned update, so a replica accepts a peer's push only if the trainer has sent it that update too. The first replica therefore finds no majority and answers
with a transient error. The trainer fails over, as release 0.7.0 does by itself, and the second replica acknowledges. Any other replica fetches the update once two peers hold it, of which one is honest.
A single copy counts as unreachable and never as destroyed, since the other holder may have lost its disk.

**Numbers.** With a prototype and four trainers of 0.7.0, three upgraded replicas committed 58 to 66 versions in 25 s after each of three kills.

**Cost.** Until it is upgraded, a trainer of 0.7.0 uploads each update to a majority of the replicas, so it must reach one. If a holder stops before the other replicas have fetched an update, that can wait for its return.

**Not fixed.** Until `require-certificates`, a commit has no certificate, so one replica can still write any version, with any list of updates. Requiring certificates by itself would make every step wait for a majority that holds
each unsigned update. A replica cannot tell a peer's only copy from a forgery, so one lost disk would then stop or lose an acknowledged update. A replica of an earlier release also vouches for whatever it is sent.

The SQLite ledger no longer accepts an entry without a checksum beside entries that have one, which only a downgrade to 0.6.0 needed.

**Tests.** `tests/store/test_certificate_requirement.py`, which also has the open case, and `test_sqlite_refuses_an_entry_whose_checksum_has_another_revision`.
