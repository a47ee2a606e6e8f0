# A halted store accepted four kinds of write

**Found by** an independent tester of the access rules (a model).

**Symptom.** Pins, unpins, evaluation resets and verification reports succeeded during a halt. Retention then deleted an
unpinned version.

**Cause.** Each procedure had to check the halt itself, and these did not.

**Fix.** Each writing route is marked and refused before its handler runs, which also covers proposals and holdout reports.
The ledger's transactions check and compare the control key, so a request that races with the halt cannot write either.

**Cost.** One more comparison in those transactions.

**Tests.** `tests/store/test_halted_writes.py`, which covers any future route too. The interleaving test no longer exempts
pins from its invariant, and shows that the new comparison is necessary.
