# A relay that was always a little late was never skipped

**Found by** an independent tester of the clients (a model).

**Symptom.** A relay answered every request after 5 s. Its honest peer fell over S/2 versions behind and submitted
nothing, and commits that needed it stalled for over 60 s.

**Cause.** Each blob had a new grace of 6 s.

**Fix.** The grace is one budget per relay. A blob uses it up by the time that it took beyond the minimum rate and three
times this trainer's own last download, and a prompt blob refills it. Without grace, the own download starts beside the
relay's almost at once, and the relay is skipped if it loses. On a congested link the own downloads are slow too, so
honest relays keep their grace.

**Cost.** After an honest relay's failover, a second stall within the next blobs may download one blob twice.

**Test.** `test_relay_that_is_always_late_is_skipped` in `tests/client/test_relay.py`.
