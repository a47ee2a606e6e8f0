# `export --backup` wrote an old version, and the audit missed decayed files

**Found by** two independent testers (models), on real processes.

**Symptom.** With one flipped bit in a backup's ledger, the export wrote the untrained version 0 and exited with 0. So did the intact backup of an upgraded store that had not committed since `require-certificates`, whose audit failed too.
Separately, flipped bits in 13 of 60 files passed the audit.

**Cause.** The export took the newest version that was both complete and certified, and version 0 always is. The audit read only the files that it needed to rebuild each version.

**Fix.** The backup's description records its version and the hash of every file, and has a checksum. The export writes that version or fails. For a backup of 0.8.0 it derives the version from the ledger and the recorded complete versions, and fails if a ledger is damaged.
`store backup` fails if the replica lacks the head's manifest, since the head has the only certificate. Offline commands require a certificate from the first version that was sealed under a roster that requires one, as the replicas do.
The audit checks every file, by its name in a backup of 0.8.0.

**Rejected.** Letting `--version` export an uncertified version, which would export a forged one without notice. `sign` still needs `--version` for the uncertified head of an upgraded store, since it starts a chain that every member trusts.

**Cost.** About 140 bytes of description per file. The audit reads every snapshot.

**Tests.** The last three in `tests/operations/test_backup.py`.
