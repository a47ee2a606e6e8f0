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

Longer gaps on a congested link had [another cause](paused-replicas-held-slow-bank.md).

**Test.** `test_slow_trainer_sends_a_smaller_update_to_a_starving_store` in `tests/trainer/test_starvation.py`.
