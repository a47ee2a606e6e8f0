# With evaluation on, a trainer wrote 1 TB a day

**Found by** an independent tester (a model), in a run of 1,200 trainers and 50M parameters: 11 MiB/s at the median.

**Cause.** Each due version was copied to a temporary file, and each new best version was written again and fsynced. Both copies serve only a later change of the holdout or a restart.

**Fix.** The model history already holds every recent version and the best one. A due version that it holds stays in memory until it is scored, and is then replaced by a
handle that rebuilds it at the first read. A trainer also takes a best version that it never scored from there, before any download. Storing each version as a patch
against a base file was rejected: the patches grow, and by calculation it saves only four fifths.

**Result.** An evaluation writes no copy. The trigger probe's references remain, one per 64 versions or more: by calculation about 90 GB a day at that size. The rate was not measured again at full size.

**Cost.** Memory for one more copy of the model. A rebuild applies up to 256 deltas within one call of the SDK. A trainer without a history, as with a model under 10 MB by default, writes as before.

**Test.** `tests/evaluation/test_disk_writes.py`.
