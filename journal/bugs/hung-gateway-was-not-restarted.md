# A storage node's hung gateway waited for an operator (fixed)

**Found by** a review of the documented limits (a model). The node reported `gateway_stalled`, and served no member until it was restarted.

**Cause.** The main process detected the hang, but replaced only a gateway that had exited.

**Fix.** It kills and restarts the gateway after 80 unanswered health messages, which is 40 s. Messages are counted, so a pause of both processes restarts nothing.

**Test.** `test_a_gateway_that_hangs_is_replaced_and_one_that_fails_ends_the_node`.
