# A rounded Unix time with a lower-case exponent was accepted

**Found by** an independent tester of the input files (a model). Release 0.6.0 accepts both cases.

**Symptom.** With `unix_ms`, `1.79944e+12` was read although its digits give the time only to within hours. `1.79944E+12` was refused.

**Cause.** The [check](packed-date-was-unix-milliseconds.md) knew only a spreadsheet's notation, not that of awk and `%g`.

**Fix.** The lower-case form is an error if most values of the batch have it.

**Rejected design.** Refusing each such value would stop exact files. Arrow and R write the shortest exact text of a float, which has six digits
for one time in 10,000 that are whole seconds.

**Cost.** An exact value of that form is refused if it is alone, as in `Scorer`.

**Still open.** A few rounded values among exact ones are accepted. Arrow writes the exact 1799440000000 as `1.79944e+12`, and `%g` writes
1799440061000 in the same way, so refusing one refuses the other.

**Test.** The last three tests of `tests/fraud/test_column_types.py`. One is expected to fail.
