# A relay at just the minimum rate kept a trainer behind

**Found by** an independent tester of the clients (a model). Its script was lost, so the figures are from a new one.

**Symptom.** Trainers resumed about 40 versions behind, on a 2 Mbit/s link, with one 125 kB delta a second. A modified relay
claimed to hold every delta, and served each at 62.5 kB/s. After 200 s they were 44 or 45 versions behind, and their link was idle.

**Cause.** The minimum rate is half of `downlink_bytes_per_second`, and a trainer fetches two blobs at a time. That equals the
rate of new deltas. The trainer made no download of its own, so it never saw that its link was faster.

**Fix.** After 30 s of a catch-up, a trainer races one slow fetch with a download of its own, which it abandons below 1.5 times
`downlink_bytes_per_second`. If that wins, it skips the losing relays for 60 s. Otherwise the interval doubles, up to 240 s.
A higher minimum rate was not tried: honest relays on a saturated link [already fall below this one](../sdk-relay.md).

Seconds until every trainer was within 4 versions of the head, with real processes on two shared cores and one run each:

| Bank | Before | After |
|---|---|---|
| One trainer and the slow relay | not within 200 | 72 |
| Five trainers and the slow relay | not within 200 | 79 |
| Six honest trainers | 42 (10.1 MB) | 45 (11.2 MB) |
| Six honest trainers with different lags | 81 (19.4 MB) | 64 (16.3 MB) |

No probe skipped an honest relay. The model had 6M parameters; 50M was not run.

**Cost.** Each probe downloads up to one blob twice. A slow relay can still stall a catch-up until the next probe that it loses.

**Test.** `test_relay_at_the_minimum_rate_is_skipped_during_a_catch_up` and `test_probe_of_a_saturated_link_skips_no_relay`
in `tests/client/test_relay.py`.
