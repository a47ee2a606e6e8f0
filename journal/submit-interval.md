# How often trainers submit

## Problem

With periods of 25 s, ten minutes hold 24 rounds. Even exact gradients of the pooled data need over 100 sequential steps, so no
server optimizer could reach the target. Release 0.7.0 took partial work only when the store starved.

## Measurements

Simulated with a floating-point prototype, 100 honest trainers, `payments` seed 1 (the tuning seed). Compute per second is equal in each table.

| Interval, [final update and step](local-update.md) | Holds 80% of central | Holds 90% |
|---|---|---|
| 25 s | 168 s | 341 s |
| 12 s (rate not retuned) | 108 s | 257 s |
| 5 s | 48 s | 109 s |

| Interval, plain gradients | Holds 80% | Share of central at 300 s |
|---|---|---|
| 25 s | never | 65.5% |
| 10 s | 265 s | 81.7% |
| 5 s | 160 s | 88.7% |
| 5 s, all trainers in every buffer | 147 s | 89.7% |
| 5 s, four times the records | 158 s | 89.2% |
| 2 s | 95 s | 95.9% |

Rounds matter, and the records within one hardly do. Aligning the trainers gained one point, and would send the store a burst per round.

## Decision

The trainer decides, with no new message: `should_submit()` is true once the interval has passed. A request from the store would
have reused the starvation flag, which also halves the density and shows in the health.

| Bound | Reason |
|---|---|
| At least 5 s | At 2 s, S = 128 versions pass in about two minutes, and loops that ignore `should_submit()` would be refused. `volary train` always calls it, and uses 1 s |
| 125 updates a second in all, but at most 20 s | Half of the store's design rate |
| 55 KB/s per trainer | Today's 1.1 MB per 20 s, so a model of 50M parameters needs [smaller updates](#entries-against-rounds) |
| 4 times the last upload | Trainers that share a link lengthen each other's uploads, so it does not saturate. This is not measured at 50M parameters |

**Cost.** S is counted in versions, so it now spans about 5 minutes in a small consortium instead of 20. A large model could trade entries for
rounds: with a quarter of the entries the prototype reached 95.1% at 300 s instead of 97.4%, and with a tenth 89.8%, while 25 s rounds with all
entries reached 87.9%. So a quarter of the entries every 5 s beats all of them every 20 s.

## Entries against rounds

The product's simulator at 100k parameters, `payments` seed 930, one run each. The entries of an update and the downlink are scaled to the dense layers, so that they have the
ratios of the 50M model. Seconds to hold 80% of central:

| Entries | 100 trainers | 1,200 trainers |
|---|---|---|
| All, every 20 s | 252 | 238 |
| A quarter, every 20 s | 273 | 291 |
| A tenth, every 20 s | | over 340 |
| A tenth, sampled in proportion to their size, every 20 s | | 284 |
| **Half, every 10 s** | 126 | 158 |
| A quarter, every 10 s | | 168 |
| A quarter, every 5 s | 113 | |

Fewer entries at the same interval do not learn equally, so the size does not fall with the roster. The same bytes in twice as many updates are 1.5 to 2 times faster,
and a quarter adds little for twice the transactions. So updates are half-size wherever bytes or the link set the interval. An update that waits for the full interval stays full,
so a loop that submits rarely loses nothing.

The largest entries are the same ones in most updates, and the others wait in the residual for rounds. Unbiased sampling has no such delay, and matched the largest entries with 2.5 times fewer.
It is not built: its noise would dilute the filter's cosines, and raise the norm that attackers may use. A residual decay of 0.4 instead of 0.9 was worse.
5,000 trainers, and learning at 50M parameters itself, were not simulated. The simulator halves a reduced update's transfer time, but a model of 100k parameters keeps its 4,096 entries.

## Slow banks

Short rounds first cost the recall of patterns that only slow banks hold: it was below that of release 0.7.0 in 9 of 10 runs. Transfers of 5 s
made their updates older than the 1.5 rounds of rule version 7, and they submitted once in eight rounds, beyond what the boost restores.
The product's simulator, 24 trainers, `payments` seeds 1 / 2, at 600 s:

| Undiscounted age, interval per upload | Slow banks' recall | AUPRC |
|---|---|---|
| 1.5 rounds, 8 | 72 / 55 | 69.9 / 71.7 |
| 6 rounds, 8 | 78 / 63 | 70.3 / 72.4 |
| The same with three times the largest boost | 82 / 74 | 70.8 / 73.3 |
| 6 rounds, 4 | 88 / 78 | 71.6 / 73.6 |

The choice is 4 rounds, which covers those transfers too, and a factor of 4. A larger boost would also serve attackers that pause.
