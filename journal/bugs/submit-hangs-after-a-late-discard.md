# `submit()` waited for ever after it discarded late work

**Found by** an independent tester of the SDK's fixes (a model). The [fix for slow uploads](slow-uploads-always-too-stale.md) caused it, and no release had it.

**Symptom.** A trainer's last two uploads took over S versions each. The faster trainer then stopped. The slow one's next `submit()` did not return, and no version committed.

**Cause.** After a discard, `submit()` waits for a version later than the work's. Stale or undone work implies that one exists. With uploads of over S
versions, work on the head itself counted as late, and the next version needed this trainer's update.

**Fix.** Work is no longer discarded as late if work on the head would be late too. Only an upload corrects the estimate, so the work is sent.
Also, `submit()` never waits for a version above the head.

**Cost.** None. A bank whose uploads take over S versions cannot contribute in any case while the others commit at that rate.

**Test.** `test_submit_sends_its_work_if_even_work_on_the_head_would_be_late` in `tests/trainer/test_slow_uploads.py`.
