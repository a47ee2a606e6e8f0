# Two paused replicas held a congested bank's uploads for up to two minutes

**Found by** an independent tester of the links (a model).

**Symptom.** Every version needed six trainers of 50M parameters behind one 2 Mbit/s link, without relays. Two of five replicas were paused 24 s after each
commit. The tester saw gaps of 62 to 69 s. In a traced repetition, 1 of 8 pauses gave 80 s, and through a proxy 2 of 6 gave 90 and 131 s.

**Cause.** Six copies of each delta saturate the link, so downloads stall and the stall timeout grows to its limit of 20 s, or 60 s for a proxied upload. A paused
replica's kernel still acknowledges packets, so nothing ended the call sooner. The next attempt then went to the other paused replica, and with a proxy it waited
on both routes.

**Fix.** A trainer whose uploads take 3 s or more probes all replicas when a call has made no progress for 4 s. It ends the call if another replica answers, its own
does not within 2 s more (or as long again as that answer took), and the call has still not moved. Every replica that missed the probe goes last, also for the calls in progress.

**Rejected.** A lower limit on the stall timeout restarts healthy transfers, and the long one is what lets an overloaded store recover. For that reason fast
clients send no probes. Hedging the idle call would repeat the upload at an overloaded replica; the probe shows that such a replica is alive.

**Result.** Ten pauses each: at most 48 s directly, 46 s through a proxy, and 29 s through a proxy with the pause before the request for work. The machine also ran other jobs.

**Cost.** One empty request to each replica, at most every 4 s while a call is idle. A process sends none before its first upload.

**Test.** `tests/client/test_paused_replicas.py`. The [race](../failover-policy.md) has since replaced the probes.
