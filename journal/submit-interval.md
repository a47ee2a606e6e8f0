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
| 55 KB/s per trainer | Today's 1.1 MB per 20 s, so a model of 50M parameters gains nothing |
| 4 times the last upload | Trainers that share a link lengthen each other's uploads, so it does not saturate. This is not measured at 50M parameters |

**Cost.** S is counted in versions, so it now spans about 5 minutes in a small consortium instead of 20. A large model could trade entries for
rounds: with a quarter of the entries the prototype reached 95.1% at 300 s instead of 97.4%, and with a tenth 89.8%, while 25 s rounds with all
entries reached 87.9%. So a quarter of the entries every 5 s beats all of them every 20 s. That is not built.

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
