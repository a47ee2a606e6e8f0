# The submit interval follows the store's capacity

## Problem

The interval was fixed at one second per 200 trainers, and at least 5 s. At full size the store then waited for updates for a third of the time,
while `standin.toml` offered 200 updates a second to a store that saved 100, so every update queued for seconds. The time to the target is
about 7.7 intervals as long as a version takes under half of one, so the interval is the main number.

## Options

| Option | Result |
|---|---|
| No limit but the one pending update of each trainer | The queue grows until it holds all trainers: 9.3 s at the median for 1,000 trainers and 100 saves a second |
| Each trainer lengthens its interval with its own acknowledgement time | Not built. The signal arrives one interval late, so a gain that keeps the queue short oscillates. Trainers on slow links would also submit less, and the rule would count them less |
| The store publishes an interval from its event loop's busy share | Not built. It misses disks, etcd and peers |
| The store publishes an interval from the duration of its saves | Chosen. A trainer reads it with each head, so a change takes effect at once |

A replica measures each save without the upload, whose speed the sender controls, and shares the median in its heartbeat. Each replica integrates the lower median of those figures,
less 0.08 s and four round trips between the replicas. The interval is an unsigned hint: a false one can hold the trainers of one replica at 20 s, which a replica could also do by answering slowly.

**Wrong guess:** that the controller was enough. Each change of the interval moves all due times together, and that aligned the trainers into bursts, which it took for overload.
In the closed loop of `tests/store/test_submit_pacer.py` (1,000 trainers, a version every 1.25 s, from 45 to 110 s):

| Saves a second | No pacing: median wait | Pacing: share of the capacity; median; p99 | With a random factor of 0.5 to 1.5 on the added time |
|---|---|---|---|
| 100 | 9.3 s | 86%; 0.55 s; 1.55 s | 94%; 0.55 s; 1.3 s |
| 200 | 4.3 s | 62%; 0.8 s; 2.55 s | 100%; 0.55 s; 0.8 s |
| 300 | 2.6 s | 75%; 0.3 s; 1.3 s | 100%; 0.3 s; 0.55 s |

A gain of 0.2 instead of 0.5 left queues of 0.8 to 1.3 s. A decline of 0.1 s a second instead of 0.25 used only 75% of a weak store.
The interval starts short, so a store of 100 saves a second first queues for up to 10 s, and needs 40 s to recover.

**The first target was too lax.** That table has a target of 0.25 s, a gain of 0.5, and the current round trips. On `standin.toml` the load also delayed the heartbeats, which raised the target:
the store settled at 250 to 290 updates a second with a median acknowledgement of 1.2 s, and needed 13 versions for the 80% that took 8 at 200 a second. The target is now 0.08 s, with the shortest recent round trip.
The interval decays towards its minimum, so each 0.1 s above the target adds only 1.5 s, and slow disks cannot push it to 20 s. With a gain of 1 and a decay of 15 s, the closed loop uses 91 to 98% of the capacity
with a p99 of 0.55 to 1.05 s. A gain of 1.5 used 84 to 93%.

## One slow upload

The interval is also at least 4 uploads, which protects a shared link. At full size, one replica on a slow machine delayed a tenth of the acknowledgements by over 1.2 s, and each of those
trainers then waited 5 to 14 s. The rule now takes the faster of the last two uploads. A saturated link makes both slow.

## Only the first versions are faster

Running at the store's capacity for ever would make a version every second. `max_staleness` of 128 would then pass in two minutes instead of five, and refuse loops that work today.
The 512 retained deltas would cover 9 minutes of a bank's outage instead of 25, and the archive would grow twice as fast as it was sized for.
Those costs are permanent, while a round gains most at the start. So the lower limit is shorter up to version 128, and returns to its former value by version 256.
An established consortium therefore learns a new pattern no sooner than the shorter latency allows, and gains only the protection against overload.
