# A bank whose uploads took over S/2 versions had nearly every update refused

**Found by** an independent tester of the links (a model). With uploads of 6 to 9 versions at S = 11, 34 of 34 updates were `too_stale`. Release 0.6.0 lost 25 of 32.

**Cause.** The documented loop trains during an upload. That work is one upload old when it can be submitted, and two when it arrives.
The next work began at that submit, so the refusal repeated.

**Fix.** The trainer expects an upload to take as many versions as the shorter of its last two, so that one outage changes nothing. `submit()`
discards work that would arrive too stale, and `should_submit()` asks for the next early enough. In the tester's run, 22 of 22 updates were then merged.

Work is discarded so only once between two uploads, since only an upload corrects the estimate. It is kept while the store requests work, since the head then stands still.

**Cost.** Such a bank's training during an upload is wasted, as before, and its updates hold few steps. After a start, one or two are still refused.
If the link has just become fast, one work period is discarded needlessly.

**Test.** `tests/trainer/test_slow_uploads.py`.
