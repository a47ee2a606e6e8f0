# A slow link's updates preceded the previous result

**Found by** a developer (a model), in simulations of the [first versions](../first-updates.md#an-update-must-follow-the-previous-result).

**Symptom.** A trainer whose upload, commit and download together outlasted its submit interval lost weight under rule version 9.

**Cause.** A due update left as soon as the previous outcome arrived. It could not respond to the version with that outcome, and the [response test](../response-test.md) penalizes that.

**Fix.** If that download, or the previous one, has taken over half of the interval, no update is due until it ends. A request for work and the limit of staleness still make `should_submit()` true, so promise 5 does not depend on the download. The simulator's links are symmetric, and the interval is at least two uploads, so the condition never holds there.

**Failed attempt.** Waiting after every download also changes the schedule of small consortia, whose buffers fill slowly. Two seeded tests of attacks then exceeded their limits, with 3.03 points instead of under 3, and 2.9 instead of under 2.
Whether that is the noise of their seed was not measured. The figures below are of that form. In the table's setting the download takes 60% of the interval, so the shipped form waits too.

Simulated with 60 trainers on `payments` for 250 s, an interval of 5 s, a step of 1 s and slow transfers of 3 s. The bound of four uploads per interval was off, which stands for a download that is slower than the upload.

| Seed | Slow banks' weight: before; after | Their updates | Fast banks' weight | AUPRC |
|---|---|---|---|---|
| 11 | 0.78; 0.89 | 749; 550 | 0.93; 0.95 | 50.0; 50.8 |
| 12 | 0.85; 0.96 | 760; 542 | 0.94; 0.92 | 64.8; 65.0 |

With a step of 4 s, where every trainer was late, the weights had not fallen. The fast banks' went from 0.97 and 0.96 to 0.95 and 0.96, and the AUPRC rose by 2.1 and 0.8.

**Cost.** Such a link sends fewer, longer updates. Real processes were not measured.

**Open.** A shorter download after a long commit. A loop that submits by its own count of steps. Deferring its `submit()` would change what that call returns to existing programs.

**Tests.** `test_only_a_starving_store_gets_an_update_before_the_previous_result` and `test_no_update_precedes_its_previous_result_after_a_slow_download`.
