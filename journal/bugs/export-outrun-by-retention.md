# An export of the head failed at a slow bank while versions committed quickly

- **Found by** an independent tester of the links (a model). At 2 Mbit/s and 2 versions a second, `volary export` ended with `not_retained` each time.
- **Cause.** Only the trainer had [the rolling download](download-outrun-by-retention.md). The export kept the version with which it began.
- **Fix.** If no version was named and retention has deleted its snapshot, the export continues with the rolling download and writes a later head.
  After three more losses it fails, and says to pin a version.
- **Cost.** The first attempt is wasted: the tester's export took 125 s, against 46 s with unlimited retention.
- **Test.** `tests/client/test_slow_export.py`.
