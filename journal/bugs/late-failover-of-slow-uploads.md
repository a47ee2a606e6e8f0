# A replica's failure late in a slow bank's uploads stretched the commit gap beyond 60 s

**Found by** an independent tester of scale (a model).

**Symptom.** Six trainers of 50M parameters behind one 2 Mbit/s link were needed for each version. Pausing two of five
replicas 33 s after a commit gave gaps of 62 to 64 s.

**Cause.** The request for work comes after 10 s, and the six uploads need 30 s. A partial upload exists at one replica
only, so a late failure repeats most of them.

**Fix.** A trainer whose last upload took 3 s or more halves its density while the store is starving. The residual
carries the rest. Two complete rounds of uploads then take as long as one did.

**Rejected.** An earlier request is not enough: two rounds of 30 s and a stall timeout exceed the limit even from 0 s.

**Cost.** Such trainers send 0.75% of the entries instead of 1.5% in those versions. A process's first upload has no
measurement, and is full size.

**Open.** An independent tester of the links (a model) later paused the two replicas 22 or 24 s after a commit, without relays. 3 of 14 pauses through a
proxy and 1 of 6 without one gave gaps of 62 to 69 s. With relays, five pauses gave at most 50 s. The machine was overloaded, and the cause is not
isolated. The suspect is a stall timeout that grows with congestion. No fix was tried, and no test shows it.

**Test.** `test_slow_trainer_sends_a_smaller_update_to_a_starving_store` in `tests/trainer/test_starvation.py`.
