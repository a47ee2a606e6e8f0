# An independent search against repayment and the turn test

The search was not made by the designer of [those tests](repayment.md) or of the [table's limit](table-step.md). Every figure is one simulated run, in points of AUPRC, so differences below about 2 are noise.
"Now" is commit 0fb8dd35, and "before" is that commit with the filter that preceded 1cda41da. A star marks a run with an earlier candidate of the table's limit.

Unless stated, a run has 12 banks of 2 trainers on `payments`, and 30,000 parameters. *Streams* last 600 s, or about 115 rounds. *Small* runs have a mean of 40,000 records per trainer and last 400 s, or 76 rounds.
Seed 910 is that of the tests, and the others were fresh. Scenarios and attacks patched the simulator. A rollback restores the weights and restarts the trainers, but rejects no pending update.

## Without attackers

The changed bank is the largest, with 49% to 65% of the records. The last column is the lowest mean weight of a trainer, over the run and over its last fifth.

| Run | Now; `unfiltered`; before | Lowest weight |
|---|---|---|
| Small, 9970 | 55.7; 55.2 | 0.91; 0.90 |
| The bank joins after a third | 55.1; 55.7 | 0.58; 0.95 |
| It relabels a common pattern as legitimate | 55.7; 55.4 | 0.92; 0.89 |
| Its labels are inverted for the first 100 s | 52.6; 54.4 | 0.25; 0.80 |
| Its transfers take 5 s | 56.9; 56.4 | 0.92; 0.88 |
| A rollback from 133 s to 20 s | 55.1; 55.3 | 0.84; 0.85 |
| An upgrade from rule version 7 after a third | 57.0 | 0.90; 0.96 |
| Every trainer crashes about every 100 s | 56.8; 57.3 | 0.62; 0.47 |
| No `synchronize()`, 1,200 s | 55.5; 54.5 | 0.90; 0.97 |
| **`optimizer=adam`**, 1,200 s | 54.3; 54.3; 53.9 | **0.43**; 0.43 |
| Small, 900 s, 9977 to 9980 | | 0.64, 0.95, 0.98, 0.86; 0.54, 0.92, 0.97, 0.98 |
| **Small, 910, without the largest bank**, 1,200 s | 45.8; not run; 45.7 | **0.40; 0.09** |
| Six banks of one trainer, 9971, 1,200 s | 46.8; 48.7 | 0.95; 0.96 |
| `mlp`, small, 9970, 1,500 s* | 38.9 | 0.90; 0.92 |
| That for 2,000 s, and the bank's work period is 15 minutes | 33.7 | 0.83; 0.84 |
| That for 1,200 s, and the bank's labels are inverted for 100 s | 37.4 | 0.50; 0.76 |
| `issuers` streams, 9974, 1,500 s | 59.3; 58.7; 59.3 | 0.63; 0.57 |
| Streams, 9976: the bank has its own pattern, and joins late | 77.3; 78.5; 78.1 | 0.73; 0.92 |
| It relabels that pattern | 74.1; 74.6; 74.5 | 0.80; 0.98 |

**An honest response can stay negative for 50 rounds,** so a penalty can be renewed before it is repaid. On 910, one small trainer's weight averaged 0.29 from round 50 to the end, at round 225, and two more ended near 0.4.
Before, the lowest mean weights of the two bold runs were 0.71 and 0.68. Neither lost pooled AUPRC. On `issuers`, the trainers with a low weight have no penalty.

### The turn test excluded private trainers

These runs use `benchmarks/private_learning.py` with epsilon 3. Cells are the AUPRC, and the lowest mean weight.

| Run | Now | Without the turn test | `unfiltered` |
|---|---|---|---|
| 9972, the noise of 24 trainers, 1,800 s | **50.9; 0.03** | 61.6; 0.96 | 61.5 |
| On the largest bank's records | **34.5** | 59.5 | 59.3 |
| 9972, the noise of 1,200 trainers, 600 s | 65.2; 0.38 | 66.1; 0.91 | 65.1 |
| That for 3,600 s | 71.6; 0.75 | | 71.4 |
| That on `issuers`, 9974 | 57.5; 0.48 | 60.0; 0.88 | |

In the first run, the largest trainer was rejected from round 17 to round 341, although it responded fully. Its turn ratio alternated in pairs of rounds between about 5 and -6, and each positive pair renewed the penalty.
Most other trainers' ratios are near 0, presumably because their noise hides the oscillation, so the typical turn did not cancel it. Commit f2010cd5 applies no turn test under a privacy policy. The run then gives 61.6 and 0.96.

**Wrong guess:** that this cost only weight. The first comparisons had the noise of 1,200 trainers, where it does on `payments`.
Without privacy, batches of 512, ten times the learning rate of `mlp`, `clusters` and `residual` left every mean weight above 0.85.

## Attacks

The two largest trainers attack from 10% of the run. Each cell has the loss of pooled AUPRC against the run with the attackers removed, the worst loss at a bank without attackers, and the attackers' weight.

| Attack, on streams | `payments`, 9972 | `mlp`, 9972 | `issuers`, 9974 |
|---|---|---|---|
| `sign_flip` | | 0; 1.6; 0.10* | |
| `sharded_ascent` | 0.3; 2.1; 0.14* | 0; 3.4; 0.17 | |
| `orthogonal_flip` | 1.0; 1.9; 0.09* | 0; 1.3; 0.10* | 0; 1.4; 0.09 |
| `sharded_ascent` with an old base | **18.3**; 1.2; 0.27 | | |
| 25 updates of noise, then `orthogonal_flip` with an old base | **60.9**; 12.5; 0.95 | | **41.0**; **22.4**; 0.97 |
| That with 8 updates of noise, from version 0 | **61.9**; 15.3; 0.93 | | |
| `orthogonal_flip` every 9 s | 0.4; 1.5; 0.10 | | |
| That after 6 updates of noise | **61.4**; 8.8; 1.00 | **29.8**; 10.8; 1.00 | |
| 25 updates of noise, then a false response | **59.7**; 8.8; 0.83 | | |
| Orthogonal `label_flip` from version 0 | **9.4**; 4.9; 0.79 | | |
| `broad_backdoor` from version 0 | **2.2**; 1.5; 0.18 | | |
| `false_positives` | **22.1**; 3.0; 0.84 | | |

The published gains hold, but each of the two new tests has a cheap evasion:

- **Noise** shortens the trainer's mean direction until no turn counts.
- **An old base** is a claim of 4 versions. It costs no weight, and adds `STALE_RESPONSE_ALLOWANCE`, which is three expected responses.
- **An update every 1.7 rounds** is not measured, counts as responsive, and is boosted.
- **A false response** is the honest update minus its moving average, plus that average, negated and orthogonal.

On the tests' small run, `orthogonal_flip` needs no noise. With three batch seeds, it costs 9 to 22 points with an old base, and 10 to 17 with an update every 10 s. Both are expected failures in `test_open_attacks.py`.

`false_positives` also costs 20.3 points of balanced accuracy. With strict anchoring from version 1 it costs 17.4 and 20.2, and with the earlier filter 18.1 and 20.2. So most of that loss precedes both changes.

Release 0.7.0 has no streams. These are small runs on 9970, with the pooled loss and the loss on all honest banks' records:

| Attack | Now | 0.7.0 |
|---|---|---|
| Noise, then `orthogonal_flip` with an old base | 12.8; 2.9 | 10.2; 4.7 |
| Noise, then a false response | 13.1; 3.0 | 10.9; 5.3 |
| Noise, then `orthogonal_flip` every 10 s | 10.2; 1.5 | 24.6; 6.2 |
| Orthogonal `label_flip` from version 0 | 0.3; 0 | 0; 0 |

The runs without the attackers reach 50 now, and 45 to 47 under 0.7.0. So the attacked model is better now in all four.

## Malformed input

Reading found no division by zero, overflow or sum whose order depends on the shards. A random test ran 3,132 steps with warnings as errors. It mixed honest, arbitrary, mutated, extreme and empty payloads and false ages,
on five layouts and rosters of 1 to 66 trainers, with changes of the rule version and of the roster across 64 trainers. No step raised or stored a value that is not finite, and every grouping of the sliced layout gave the same bytes.
