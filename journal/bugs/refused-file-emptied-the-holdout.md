# A file that the old read options refused emptied the holdout

**Found by** an independent tester of the input files (a model). No release has the bug.

**Symptom.** After a read option was changed for a new export, a holdout of 1,005 records had none.

**Cause.** The [earlier fix](refused-file-moved-the-holdout.md) counted every record of a refused file as trained unless the whole holdout sample of the last start
recurred. One deleted record was enough to fail that check.

**Fix.** The split records the fingerprints of all held-out records, whenever the files change. A refused file is then judged by the options that changed:

| Change | Records that can stay held out |
|---|---|
| Of `decimal_mark`, `quote_character`, `decimal_categories` or [the escape options](option-after-a-refusal-moved-the-holdout.md), or between timestamp formats of digits | Those with a recorded fingerprint |
| From an encoding such as cp1252 | Those, and the records that Latin-1 reads alike. All, if Latin-1 refuses the file, as for UTF-16 |
| Any other, such as from UTF-8 | All. The old options refuse such rows instead of misreading them |

The recorded fingerprints also keep the holdout of a file that is converted from cp1252 to UTF-8, and cover records that were misread after the last start.

**Cost.** 8 bytes per held-out record in memory and in `holdout_split`, which is rewritten at each refresh: 32 MB at 40 million records.

**Still open.** After a change in the table's first row, an export with only new records has no holdout until more arrive. Its fingerprints are as unknown as those of misread records.
Reading each row with both options would tell them apart, but the reader stops at a file's first invalid row.

**Test.** The tests from `test_conversion_to_utf8_keeps_the_holdout` on in `tests/fraud/test_local_data.py`. One is expected to fail.
