# The bound on what f updates move together

**Problem.** After rule version 9 [stopped rewarding schedules](bugs/attackers-in-turn.md), `diluted_shrinking` still cost 6.7 points at 1,200 trainers. Honest updates spend their norm in the few directions in which
banks differ, and cancel there. In any other direction a tenth of the trainers outweighs them, and the step's flattening amplifies exactly those directions. A tester's prototype bounded each trainer's
decaying sum of whitened updates. It stored 4.9 MB per version, where the whole state has 68 KB, and used LAPACK.

**Method.** Simulated single runs, in points of AUPRC against the run without the attackers: pooled, then on honest banks' records. "Tuning" is `payments` on streams for 200 s, with seed 23 at 120 trainers and seed 21 at 1,200,
a tenth of random attackers, and the reference trainer before its [longer first updates](first-updates.md).

## No state is needed

**Wrong guess:** that the bound needs a memory, because few attackers share a buffer. That was true while silence was refunded. Now a trainer has full force only if it submits every round, and a round has about 2.5 buffers.
A bound per buffer is therefore a bound over time, and looser by at most the root of 2.5. Rollbacks, roster changes and the upgrade need no handling.

One buffer is enough once it is whitened. These are products of the first hidden layer's updates, in units of an honest update's squared norm. Four of 41 updates shrink it with 30% of their entries:

| Metric | Deviation between honest banks | Between attackers | An attacker's squared norm | Its load over the median |
|---|---|---|---|---|
| Plain | 0.085 | 0.31 | 1.0 | 0.95 |
| Columns whitened | 0.029 | 0.35 | 2.6 | 2.4 |
| Both sides, hashed to 32 by 32 | 0.037 | 0.39 | 3.1 | 2.8 |
| Both sides | 0.015 | 0.50 | 4.2 | 4.6 |
| That, with each update normalized afterwards | 0.015 | 0.12 | 1.0 | 1.15 |

Random vectors of that size have 0.012. The limit is thus set by the number of entries, and the hash's size matters. With 120 attackers among 490 updates and 15% of the entries, the peer load over its median was:

| Energy of a direction | 48 by 48 | 64 by 64 |
|---|---|---|
| The largest that f updates cannot supply, as in the prototype | 3.6 | 5.1 |
| **The median** | 5.0 | **7.6** |

The first cell was built first, and **failed on the first run with attackers in every buffer**: `diluted_shrinking` kept 74% of its weight at 1,200 trainers, and cost 4.7; 3.8. With all f attackers present, the next
largest energy is the largest honest one. That run's seed, 4200, is therefore no longer fresh.

## Results

These runs last 240 to 300 s on streams, with random attackers in every buffer. The third figure is the worst bank without attackers. The first form has 48 buckets, the prototype's energy and a start at round 0.

| Trainers, seed | Attack | Without the bound | First form | Final |
|---|---|---|---|---|
| 1,200, 4300 (fresh) | `diluted_shrinking` | 6.2; 5.3; 17.5 | | 1.9; 1.5; 8.8 |
| 120, 4301 (fresh) | `diluted_shrinking` | 3.1; 2.8; 7.9 | | 0.2; 0.1; 2.9 |
| 1,200, 4200 | `diluted_shrinking` | 6.3; 5.3; 28.9 | 4.7; 3.8; 16.0 | |
| 1,200, 4200 | `shrinking_in_turn` | | 0.1; 0.1; 4.9 | |
| 1,200, 4200 | `ascent_in_turn` | | 1.3; 0.4; 7.7 | |
| 1,200, 4200 | `diluted_table_ascent` | | 1.6; 0.6; 9.0 | |

In the first row the attackers keep 49% of their weight, so a push that is tuned to the limit costs more. Without attackers, honest trainers keep 96% there. On seed 4200, the final size and energy changed the honest run by 0.1 points, and its worst bank by 6.2.
No run used real processes with these attacks, `issuers` with attackers, or a PyTorch model under the bound.

The tuning runs used a floating-point prototype with 48 or 64 buckets. The attackers submit once per round:

| Trainers | Attack | Without the bound | With it |
|---|---|---|---|
| 120 | None | | 0.0; 0.0 |
| 120 | Shrinking, 30% of the entries | 5.7; 3.4 | 1.0; 0.7 |
| 120 | Ascent, 30% of the entries | 5.7; 0.6 | 1.2; 0.4 |
| 120 | Deactivating units | 1.9; 1.6 | 0.9; 0.7 |
| 120 | Each attacker shrinks its own twelfth | 2.3; 2.0 | 1.0; 0.8 |
| 120 | Shrinking at 0.4 of an honest update that covers it; at 0.2 | 1.5; 1.9 at 0.4 | 0.6; 0.8 and 0.1; 0.5 |
| 120 | Ascent in every second round | 4.6; 0.2 | **4.3**; 0.3 |
| 120 | Ascent only in the table | 3.2; 1.7 | **3.3**; 1.7 |
| 120, largest banks | Ascent in every second round | 8.8; -0.1 | **8.3**; 0.1 |
| 1,200 | Shrinking, 30% of the entries | 5.5; 5.5 | 0.8; 0.9 |
| 1,200 | Shrinking at 0.15 of an honest update | | -0.2; 0.3 |

## Three smaller changes

**The remainder of a rare entry** grew to 6 peaks at K = 480. A constant half peak cost 0.7 points after 40 s at 1,200 trainers, and nothing from 50 s on, so the growth now fades between rounds 10 and 20.
With the constant, an ascent in the table cost 2.1; 1.2 instead of 2.3; 1.6. The tester had measured 2.4 instead of 4.4 for an undiluted one.

**Slow banks lost their weight to the dominance,** more than to the smaller boost. On `issuers` seed 2 with 120 trainers and no attacker, a tenth of their updates had over 1.5 tolerances.
The last column is an ascent by the largest banks in every second round, with the bound.

| Rule | AUPRC | Slow banks' recall | Lowest mean weight | Ascent, pooled |
|---|---|---|---|---|
| Version 8 | 36.9 | 69.7 | 0.98 | |
| Version 9 before | 34.1 | 59.2 | 0.36 | 8.8 |
| With the bound, two runs | 34.4, 33.6 | 62.0, 60.4 | 0.29, 0.34 | 8.3 |
| And a boost of up to 2 | 34.2 | 60.2 | 0.27 | |
| That, with the tests divided by the interval | 35.7 | 67.1 | 0.57 | |
| That boost, without the dominance | 36.5 | 68.8 | 0.75 | 14.2 |
| That boost, with 0.6 of the dominance | 35.5 | 68.2 | 0.57 | 11.3 |
| 0.6 of the dominance | 35.2 | 63.8 | 0.53 | 6.7 |
| **Half of the alignment** | 35.2 | 63.8 | 0.74 | 9.8 |

A boost restores most, but gives full force to attackers whose response cannot be measured. Scaling the whole dominance let one of ten opposed trainers pass three buffers. So only a third of the loss is recovered.

**The turn's held mean** followed a rejected `orthogonal_flip` within about 50 rounds, which ended its evidence. It now follows three times as slowly. The two largest of 24 trainers then cost over 2 points with 2 of 8 batch seeds, instead of 6.
Of the five seeds that were not used for the choice, that is 1 instead of 3. Five runs without attackers did not change. An honest trainer whose updates really reverse is excluded up to three times as long, which was not measured.

## The start after 10 rounds

With the trainer's longer first updates, the bound from round 0 broke two seeded tests on the ten largest of 100 trainers, in 25 rounds. Each cell is one run; the limits are 3 and 2.

| Bound and halved alignment | No attack: AUPRC; mean honest weight | `sign_flip` | `label_flip` |
|---|---|---|---|
| Never | 47.0; 0.94 | 3.0 | |
| Only the bound, from round 0 | 45.8; 0.90 | 3.4 | 0.7 |
| Both from round 0 | 47.1; 0.93 | 4.3 | 2.2 |
| **Both from round 10** | 46.9; 0.92 | 2.8 | 1.5 |

The differences are near the noise, and the start was chosen on these tests' own seed. It also leaves the first 10 rounds, which hold most of the time to the target, with their bytes and their step time.

## What failed

| Option | Result |
|---|---|
| The bound at f = 2 | It stopped `orthogonal_flip` with all three seeds. With a tighter bank limit, the only bank with a pattern kept 28% of its weight instead of 62%, and honest runs lost a point |
| One load for a bank and its peers | An update's own noise then pays for a sevenfold shared push |
| Counting every peer in full, or by the plain ratio of the loads | Ten updates that resembled ten others left those half of their weight |
| A load of the table: plain, or with each entry over the root of its contributors | The ascent in the table still cost 3.2 and 3.3 |
| That on the entries' signs | 1.6, but it is a detector and no bound: attackers need not share rare entries, since the largest counts in full |
| Clipping the table's values to 0.3 or 0.12 peaks | 2.9 and 3.3. The harm comes from many small entries that nobody opposes |
| The largest eigenvalue instead of the f largest products | Its honest value is 1.7 times lower, but it needs products of K by K matrices. Not built |

**No heuristic was deleted.** Without the response, sign flips by the ten largest of 100 trainers cost 9.6 instead of 1.7, and its reference [no longer costs an exchange](sliced-step.md). Without the dominance, see above.
Copies and cohesion are the only limits for tables and small buffers, and were not ablated.

## Cost

Two loads per update and part join the exchange of the cosines: 8 KB at K = 480. The record does not grow. With 422 updates of 100,000 parameters, two matrices took 27 ms of CPU at 48 buckets. At 64 they took 76 to 143 ms, on a machine on which the unchanged kernels ran
three times as slowly. Parts run in parallel. A whole step of 480 updates at 50M parameters took 1.2 to 5.4 s there, and the bound's share was within the noise. With the constant remainder, every block of a table is decoded again:
uniform updates of 1 MB took 3.0 to 4.3 s instead of 2.3 to 3.2, and trained ones no longer.
The products are exact in float32, since every operand is an integer matrix with a norm below 2^12. Only the hashing and the eigenvectors (Jacobi) are native. The time and memory of the products grow with the square of K.

## Two attempts against the largest trainers

The ten largest of 100 trainers attack for 160 s. Each cell is one simulated run: the points lost to `orthogonal_flip`, then AUPRC with every trainer honest. Neither change was kept.

| Rule | `payments` 302 | `payments` 303 | `issuers` 304 |
|---|---|---|---|
| Unchanged | 16.2; 59.9 | 25.3; 49.9 | 10.5; 31.7 |
| The turn test for up to 128 trainers | 14.4 | | |
| Record weights of up to 1.3 times the mean instead of 2 | 4.6; 60.0 | 12.2; **45.7** | 5.7; 31.2 |

The lower cap at least halves the harm on `payments`, but one honest run loses 4.2 points, and `sharded_ascent` still costs 7.5 instead of 8.6.

A later [fix for rare columns](bugs/joint-bound-penalized-rare-columns.md) raised the bank load's tolerance from 2 to 3.

## Not solved

- **Tables and vectors have no joint bound,** and rows that one bank reads carry most of the remaining pooled harm.
- **Unrelated pushes.** Attackers that each negate their own update share nothing. From the ten largest of 100 trainers, `orthogonal_flip` cost 20 points and `sharded_ascent` 11, with and without the bound.
- **A push at the limit** keeps its weight. The limit is the sum of f products of noise, about three squared norms at K = 480.
- **A model with many matrices** has three examined per version, so an attack on one of them is limited only in some versions.
- **Attackers that read updates before the seal** can lower the weights of about f others in a small buffer, at the price of their own.
- No independent tester has adapted an attack to the bound.
