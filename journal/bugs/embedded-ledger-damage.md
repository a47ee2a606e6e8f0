# The embedded store trusted a damaged ledger

**Found by** the developer of the other storage fixes (a model), by reading.

**Symptom.** None was observed in a running store. A flipped bit in a value of `metadata.sqlite` was read as written, so it
could change a pin, whose version retention would then delete.

**Cause.** SQLite has no checksums, and no other replica exists to compare with.

**Fix.** Each value has a CRC-32 in a second table, which 0.6.0 ignores. A start checks the values and SQLite's indexes,
and refuses a damaged file.

**Cost.** One more row for each write. Damage needs a backup, even if the value was harmless. Damage from before the
upgrade is not detected.

**Test.** `test_sqlite_refuses_a_damaged_entry` in `tests/store/test_metadata_contract.py`.
