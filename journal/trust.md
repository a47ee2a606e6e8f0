# Trust: which updates to down-weight

Figures are AUPRC x 100 from virtual-time simulations at 100k parameters with f/K = 25%, as the change against the same
schedule with honest attackers. Removing the attackers' data costs 0.2 to 1.2 points by itself with 100 trainers, and 1.3
to 2.2 with 30. Tuning used seeds 0 to 3 of `clusters`, the ULB data and a third generator that is not in the repository.
The `rules` generator was not run or read until the defaults were fixed.

## What the cosines show

The design's vote counts how many other banks oppose an update. The first step was to record statistics of the cosines
with the attackers held at fixed weights.

- Early, honest updates agree (cosine 0.1) and flipped ones do not (-0.07). Any vote works.
- At convergence honest updates sum to zero, so their agreement is about -0.01, **and so is a sign flipper's**. A vote can
  then only eject honest banks whose data is unusual. This is the cause of both the ejections on the ULB data and the
  late sleepers.
- Yet sign flipping at convergence is not harmless. The attackers ascend their own loss in coordinates that few others
  touch, nobody pushes back, and AUPRC fell from 72 to 43. What gives them away is the model's movement: their cosine
  with the trend of the deltas is 0.1 to 0.7, against at most 0.06 for honest trainers. An honest loss is bounded below,
  so an honest trainer cannot keep asking for more of the same.
- Label flippers and backdoors resemble each other 2 to 4 times as much as honest banks do, even while rejected.

That gave the scores opposition, drift and similarity. Reversal came later: with K = 12 opposition was too noisy, sign
flippers kept 80% of their weight over the first 20 rounds, and time to target was 264 s against 177 s. Comparing with the
trend instead of with nine voters brought it to 198 s; without the attackers' data it is 204 s.

## What each part gains

100 trainers, mean of seeds 4 and 5, final AUPRC. In parentheses, the attackers' mean weight in %.

| Rule | Sign flip | Label flip | ALIE | Late sleeper | Replay | Backdoor: recall |
|---|---|---|---|---|---|---|
| Bounds only | -3.9 | -1.3 | -4.5 | -0.9 | -1.0 | -22 |
| Without similarity | -0.5 (12) | -0.1 (11) | -0.7 (9) | -0.4 | 0.0 (8) | -22 (100) |
| Without reversal | -0.7 (23) | -0.2 (27) | -0.5 (2) | -0.4 | 0.0 (7) | Within 4 (20) |
| Without drift | -0.6 (15) | -0.1 (4) | -0.5 (2) | -0.9 | -0.2 (52) | Within 4 (20) |
| Without opposition | -0.5 (12) | -0.1 (4) | -0.5 (2) | -0.4 | 0.0 (7) | Within 4 (20) |
| **All** | -0.5 (12) | -0.1 (4) | -0.5 (2) | -0.4 | 0.0 (7) | Within 4 (20) |

Opposition adds nothing against these attacks once reversal exists. It stays because reversal uses the public hash of the
trend, which an attacker can evade, and because reversal is off at convergence. Drift gains little in 60 rounds, but the
damage that it stops grows with time.

With no attacker, honest trainers keep 99.8% of their weight, and the rule ends 0.1 below `unfiltered` with 100 trainers
and 0.6 with 30. On the ULB data they keep about 98%.

With 1,200 trainers (K = 480, 28 rounds, one seed) sign flipping costs 0.7 and label flipping 1.0; the attackers keep 3% of
their weight and honest trainers 99.5%. With an opposition threshold that did not follow the buffer's spread, sign
flippers kept 79% there and cost 2.1.

## Traps for honest trainers

Each of these was found by a test or a long run, after the attack results already looked good.

| Symptom | Cause | Fix |
|---|---|---|
| A rejected honest trainer never recovered | Merged trainers undo their own noise, so the typical cosine with the trend is negative and an unmerged trainer's 0 looked like drift | Measure drift from 0 at least |
| Trainers that joined late kept 25% of their weight (30 trainers) or 81% (100) | Learning a newcomer's data is drift for about 50 rounds | A higher threshold after missed rounds: 95% and 100% |
| A whole honest bank was rejected | Its weight fell, the model moved away from it, and that counted as reversal | Reversal counts only during a common descent |
| One bank in ten kept 20% to 40% | Each of few banks is cancelled by the others | Thresholds widen with 1 / sqrt(round length): the honest mean rose from 95.7% to 99.6% |
| Attackers that oppose or copy four victims left them 30% and 8% | Rejected colluders still voted | Voters count with their prior weight: the victims keep over 90% |

Similarity never lowers trust, because banks that meet a new fraud pattern look the same. When a pattern appeared halfway
through a run, its recall went from 14 to 81 by the next checkpoint, against 82 unfiltered.

## Tried and dropped

| Option | Result |
|---|---|
| Signed squares, the median or the lower quantile of the cosines | No better separation than the trimmed mean |
| Similarity of a trainer's consecutive updates | Honest 0.7, sign flip 0.6 to 0.9 |
| Dividing drift by sqrt(trust), so that evidence does not fade with the weight | 0.2 points better under sign flipping, and halves the weight of a trainer that is recovering |
| Crediting a trainer for undoing its own last update (a curvature test) | Clear at full weight (-0.04), invisible at the low weight where it is needed (-0.005 against 0.006) |
| Penalizing one update's opposition at once | Honest trainers lost 1% to 4% of their weight and up to 1.4 points; no gain |
| Reversal at convergence too | Stops the sharded backdoor, but honest weight is 91% with Adam and 92% on the ULB data |
| Trend horizons of 2.5, 10 and 30 rounds | Highest honest drift on ULB 1.07, 0.66, 0.59; a camouflaged attacker's 0.85, 1.04, 0.96 |

## Not solved

- **A bank's private features.** In a consortium of ten banks, one colluding bank that unlearns its own data cost 2 to 11
  points, depending on the seed, and more with earlier versions of the rule. No other bank holds the evidence. To first
  order it is the mirror image of an honest bank learning its data.
- **The same symmetry slows recovery.** Trainers rejected for a 12-round episode in mid-run were back at full weight
  within about 120 rounds. Trainers rejected from the start, who then turned honest, had 20% and 54% after 215 rounds.
- **Sharded backdoor.** Colluders that send disjoint parts of one direction have no similarity. They cost 7 to 19 points
  of recall across the versions tried, bounded only by the norm budget. The holdout alarm covers the rest.
- **Copiers within one bank** are not compared with each other, so they keep their weight and lower their victim's. This
  needs an aggregator that leaks updates.

## Rule version 2: votes must cost norm

The [second round of attacks](adaptive-attacks.md) broke the vote in two ways. Figures are on `rules`, seeds 0 and 1.

**Negligible updates voted in full.** Tiny copies of the holders' direction made the holders look like colluders, and tiny
random updates diluted the moving averages. Votes and similarities now scale linearly with the voter's norm per round, and an
average advances with the norm spent. `decoy_backdoor` went from -71 to -92 points of recall to -1, and to about -5 on
`clusters`. A full vote from a quarter of the typical norm was evaded at once, with decoys of 0.05.

**Attackers that return together held 27% of the votes,** against a trim of 11%, and so set the typical values by which they
were judged.

| `overlapping_flip` every 60 s | AUPRC, mid-run / final | Attackers' weight |
|---|---|---|
| No change | -5.0 / -3.2 | 0.74 |
| Trim 20% | -5.0 / -3.0 | 0.74 |
| Averages advance in proportion to the norm, not its root | -4.5 / -2.9 | 0.67 |
| Their votes removed by an oracle | -1.1 / -0.9 | 0.07 |
| **A vote is divided by the rounds since the last update** | -1.0 / -0.7 | 0.09 |

The oracle run located the cause after the first two guesses had failed. Scaling the similarity of large updates by their
norm to the power 0.3 caught burst backdoors sooner, but took 7% of honest slow trainers' weight; dropped. The drift
threshold rose by 30%, which raised the worst honest weight in these runs from 90% to 93% and cost up to 0.5 points under attack.

`label_flip` in bursts every 60 s keeps a weight near 0.9 on `rules` and costs 2 to 3 points mid-run, with the oracle too.

Rotating the trend's hash was considered again and not built. The state is public, so an attacker would recompute its
cancelling entries for each new hash.

**Partial work in lockstep.** On one of three final seeds, slow banks lost 80% of their weight and 45 points of recall with
no attacker. The same symptom had shown earlier in one burst configuration, and was wrongly put down to an unstable start.
The simulator let all trainers answer a starving buffer at once, which aligned their periods for good: slow trainers then sent
4 to 12 steps per update, all correcting the same error of the same version, and looked like colluders. The SDK staggers its
answers, and with that modelled honest weight is 99% to 100% even when half of all updates are partial. The rule is unchanged,
so trainers that do submit a few steps in lockstep are still down-weighted.

## Rule version 3

Figures are AUPRC points against the paired honest run at f/K = 25%, as the mean (worst) of 2 to 4 seeds and both windows.

### A short descent

On ULB the model converges within two rounds. Flippers scored 1.4 to 1.9 in that time, but the moving averages had not reached 1
when it ended. Afterwards they look like one of the two honest camps, the trainers with and without frauds.

| Change | `sign_flip` | `overlapping_flip` | Attackers' weight |
|---|---|---|---|
| None | -0.9 (-1.4) | -1.8 (-3.1) | 0.75 |
| Input noise, weight decay or iterate averaging at the trainers | -0.8 to -2.4 | -1.0 to -3.2 | Unchanged |
| Votes that saturate at a quarter of the norm; a trim of 20% | -1.4 to -1.8 | -1.7 to -2.4 | Unchanged |
| Small updates scaled up 4 times | -1.3 (-2.1) | -2.4 (-3.2) | 0.9 |
| The typical norm at the lower quartile | -0.7 (-1.2) | -1.2 (-2.2) | 0.75 |
| Averages 2.5 times as fast while coherence is high | -0.3 (-0.5) | -0.4 (-0.8) | 0.1 |
| The same with three times the penalty | -0.3 (-0.5) | -0.5 (-0.8) | 0.03; honest frequent submitters 0.68 |

Chosen: twice as fast, and the lower quartile, which also removed most dips of honest runs there. Faster averages do nothing
against attackers that wait. **Wrong guess:** a credit of 0.4 looked like the cure (-0.2). The experiment meant to raise the
initial gain with it, but the override had no effect, so the descent merely lasted longer.

A cosine with a short trend was expected to expose flippers, since an honest update opposes the model's last move. It did not
separate them: honest trainers that work on the newest version also score about 0.

### Bursts every 60 s

| Change | `journeys`, `overlapping_flip` | ULB |
|---|---|---|
| None | -2.2 (-4.2) | -5.1 (-5.7) |
| Clip the delta to 1.15 times its recent norm | -1.7 (-3.5) | -4.1 (-5.0) |
| Credit that grows as rounds to the power 0.7 | Better by 0.8; slow banks lose 4 to 7 points of recall | Better by 1 |
| Faster averages and the lower quartile | -0.9 (-1.2) | -4.5 (-6.6) |
| Also multiply a cosine by the rounds that both updates spend | -0.3 (-0.8) | -2.9 (-4.0) |

With an overlap of 1.5 the last change does nothing, and ULB loses 3.5. That is unsolved.

### Copies, and holders taken for colluders

[Groups that send equal shards](adaptive-attacks.md#groups-that-send-equal-shards) erased a pattern: its holders came to resemble
each other, lost weight, and so lost more. The filter is bistable, and whichever side crosses the threshold first loses. Recall on
`clusters`:

| Change | Pairs | Whole banks | Plain `backdoor` |
|---|---|---|---|
| None | -26 (-54) | -21 (-66) | -1 (-3) |
| No similarity penalty up to a score of 1.4 | -11 (-13) | -8 (-9) | -10 (-18) |
| Half the discount of the most similar voter | -2 (-2) | -23 (-66) | -1 (-3) |
| Divide the weight by sqrt(1 + 2 x near copies), own bank included | -7 (-10) | -1 (-3) | -1 (-4) |

Chosen: the last, and the threshold of 1.4 for trainers that submit at most once per round. Frequent submitters keep the old one,
so the plain attack in every buffer is still rejected. On `profiles` the tolerance turns -31 into -19 on the worst seed.

A fixed copy cosine of 0.5 left honest trainers on ULB 90% of their weight, because those without frauds are alike. The threshold
is now at least 5 times the typical cosine, and they keep 97%. That weakens the defence where cosines are large: `bank_flip` on
`journeys` costs 4.9 instead of 3.0.

## Rule version 4

The [new local training](local-loss.md#narrow-columns-and-embedding-rows) left honest trainers on ULB 89% of their weight. Those with
0 or 1 frauds were scored for reversal: long after convergence the majority still follows the trend there, as the weights grow.

| Change | Honest weight on ULB | Sign flippers' weight there |
|---|---|---|
| None | 89% to 92% | 0.15 |
| No drift, or no similarity | Unchanged | |
| The trend threshold's base is 0.25 times the typical cosine | 96% | 0.43; and twice the weight among 24 trainers on `clusters` |
| **A descent needs a typical trend cosine above 0.35 times it** (measured at 0.2 and 0.4) | 95% | 0.18 |
| **Also copies from 7 times the typical cosine instead of 5** | 98% | |

With less embedding noise, honest cosines are larger and label flippers stand out less. The similarity threshold fell by about a
quarter of its distance from the typical value, at no honest cost. In buffers of 16 they still kept half of their weight on one
seed, against 0.05 in version 3, and cost 3 points. Counting the most similar voter in full changed nothing. Raising the reversal
share from 0.65 to 0.8 left them 0.08, and honest trainers in consortia of 8 and 24 over 99.5% even at 0.9. It now rises as the buffer
shrinks below 28. A cap on the copy threshold, to catch exact copies in the first
rounds, gained 1 point on `profiles` and down-weighted updates that are all alike; dropped.

## Two costs found after the defaults of release 0.5.0 were fixed

Both appeared on the measurement seeds, 700 to 702, and no default was changed for them.

On ULB seed 700 honest trainers keep 94.0% of their weight. Those with no fraud, or almost none, lose trust early: the first
versions raise the scores, and they only lower them. Worst of four seeds:

| Version 0 | Weight kept |
|---|---|
| Output bias -4, output weights of norm 2 | 94.0%; 82% on that seed without reactivation |
| Bias -8; norm 1 | 93.8%; 92.6% |
| Bias -1; norm 3.5 | 97.0% each |

The last row is the candidate fix. It has not been run on the generators or under attack.

On `rules`, slow banks' recall is 6 to 24 points below the unfiltered run, although they keep nearly all of their weight. A shape
tolerance of 1.4 regains 5 mid-run and 3 at the end, and a least share of 10% nothing. Without reactivation it is 13 and 3 higher.
The rest is probably the norm bound, which cuts the extended updates of a missed pattern's holders.

## Rule version 6: a rewrite

Rule version 7 replaced this section's scores and constants with [the response test](response-test.md).
The sections above describe rule versions 1 to 5. Under the new server optimizer that filter cost `payments` 2 to 3.5 points against
`unfiltered`, and left the lowest honest bank 53% of its weight. It had about 55 constants; the new one has 17. Figures here are final
AUPRC points on `payments`, means of seeds 1 and 2 (3 and 4 where named), against the run with the attackers absent. `issuers` was not
run until the defaults were fixed. [The final matrix](robustness-matrix.md) has other seeds, and what each mechanism gains alone.

### Bounds first

Clipping each tensor to a quantile of the buffer replaced the token bucket, the saved credit, the shape shares and their slack. Nothing
can be saved, so decoys gain no norm. With these bounds alone, 29 of 38 attacks cost at most 2 points on average. The others
were of three kinds, and each got one mechanism:

| Kind | Bounds only | Signal | With the mechanism |
|---|---|---|---|
| Equal updates: `alie`, `bank_flip` | -4.5, -3.4 | Nearest cosine 1.0; honest at most 0.5 | -0.6, -0.6 |
| Against the descent: `ipm`, `sign_flip` | -8.9, -3.9 | Mean cosine -0.06; honest 0.01 to 0.11 | -0.1, 0.0 |
| Along the model's movement: `false_base`; `sleeper` on `clusters` | -4.4; -1.6 | Cosine with the parent's delta 0.06 to 0.18; honest typically below 0 | -0.7; -0.4 for a flip from 25% of the run |

The parent's delta is already a moving average, and is sketched under the seal's seed. That removed both trends and their public hash.

| Quantile of the bound | 0.25 | 0.5 | 0.7 | No bound |
|---|---|---|---|---|
| Honest AUPRC | 65.3 | 66.6 | 67.4 | 67.3 |

At 0.7 `hidden_flip` cost 0.6 more than at 0.5, so the default is 0.6.

| Largest boost of a slow trainer, 100 trainers | 1 | 4 | 32 | 32, twice the pool |
|---|---|---|---|---|
| `payments`: AUPRC, slow banks' recall | 65.3, 54 | 66.4, 74 | 66.6, 76 | 66.3, 77 |
| `clusters` | 80.5, 43 | 80.1, 56 | 79.8, 56 | 77.3, 55 |

A large boost is noise, and how much noise is tolerable grows with the consortium, so the limit is 0.5 x sqrt(round length). With 240
trainers twice that limit raised the recall from 69 to 70, against 69 unfiltered. A pattern that appeared at 10 banks there reached a
recall of 83 with and without the filter.

### What hurt honest trainers

| Symptom | Cause | Fix |
|---|---|---|
| With 6 banks, one kept 25% | Few banks give a deviation that is too small | A least deviation of 0.25 / banks: 95% with the other fixes |
| The largest bank kept 42% (seed 3) | Updates sum to 0 only under the record weights, so the small banks always agreed against it | Voters count by record weight: 93% to 97% |
| Small slow banks kept 83% | Their boost raises their alignment, but their record weight hid the boost | Divide by sqrt(boost x max(1, record weight)) |
| Honest trainers of one bank halved each other's weight in a unit test | Attackers' distance from their own bank set the usual one | The distance within a bank is at most that between banks |

### Tried and dropped

| Option | Result |
|---|---|
| Opposition at convergence too | The lowest honest bank keeps 21% to 41% on ULB at any useful threshold |
| Agreement divided by the update's own root mean square cosine | Catches `hidden_flip`, but the lowest honest bank keeps 17% to 77% |
| Record weights also in the typical value | The 10 largest trainers, flipping signs, become the typical value: AUPRC 4 |
| Opposition only while the typical update follows the delta | The same attackers set the delta: AUPRC 3 |
| A tolerated score of 1.0 instead of 1.5 | No attack gets cheaper; the lowest honest bank keeps 63% to 81% |
| A penalty that only decays, with no suspension | A rejected flipper no longer moves the model, so it returned within a few rounds. A suspension also adds about 10 points of recall under triggers |
| A recovery of 0.05 per round instead | As good against triggers, but the lowest honest bank keeps 77% to 80% |
| A copy distance of 0.7 instead of 0.5 | No gain against `backdoor`; the lowest honest bank keeps 78% |

**Wrong guess:** that a filter could contain attackers with the largest record weights. At a cap of 4, the 10 largest trainers outweigh
all other fast trainers. `bank_flip` and `hidden_flip` by them cost 20 and 25 points, 9 and 5 at a cap of 2, and 6 and 3 at 1.5. Honest
AUPRC was 67.0, 67.0 and 65.4, so the cap became 2.

### Not solved

- On ULB, trainers without frauds send nearly equal updates, with cosines up to 0.98. The copy rule leaves such a bank 55% of its
  weight. No threshold separates them from copies.
- Under AdamW, updates at convergence are almost pure noise: honest cosines are below 0.05, and a late sign flipper's cosine with
  the delta is 0.00. Only the bounds apply to it.
- `erosion` and `hidden_flip` keep their weight, since neither score sees them.

### Masking, found on the first measurement seed

On `payments` seed 800, whole banks that flipped signs or labels from the start cost 33 and 56 points, and kept 76% and 93% of their
weight. In the first buffers they hold a quarter of the votes. With one unusual honest update they passed the trim, and widened the
deviation from about 0.04 to 0.10, which also closed the consensus gate. Whole banks, six seeds including 800, 250 s:

| Deviation of the agreement | `label_flip`: AUPRC, weight | `sign_flip` | Lowest honest bank without attackers |
|---|---|---|---|
| Trimmed mean of the absolute deviations | 16.6, 0.75 | 50.8, 0.16 | 0.95 |
| Their median | 56.7, 0.22 | 58.1, 0.03 | 0.95 |
| **Upper quartile minus median** | 58.2, 0.06 | 58.1, 0.03 | 0.94 |

Starting new trainers at the free penalty also helped, but on top of this change it cost honest weight. The measurement then moved to
seeds 801 to 803. `issuers` had been run once by then, and was not used to choose the fix.

### False suspensions on `clusters`

With 6 banks whose trainers' periods are 1:2:3:4, alignment suspends honest frequent submitters. Two seeds each:

| Change | Honest updates rejected, of 3,300 | Final AUPRC there | Late flippers' weight, 25 banks | AUPRC under `sign_flip`, 20 banks |
|---|---|---|---|---|
| **None** | 89, 329 | 83.3, 74.0 | 0.48, 0.62 | 79.7, 82.2 |
| Recovery of 1.5 per round | 0, 0 | 81.8, 73.8 | 0.54, 0.82 | 79.7, 80.1 |
| Alignment tolerated 0.75 higher | 0, 133 | 82.3, 74.1 | 0.97, 1.00 | 79.7, 78.3 |

Both gain no AUPRC and let attackers through, so the default stayed.

## Few banks

```sh
python benchmarks/simulation_sweep.py results.jsonl seed=51,52 data=payments bank_count=6,12 slow_bank_share=0 \
    mean_record_count=30000 parameter_count=50000 attacker_share=0.25 attack=sign_flip are_attackers_removed=false,true
```

With 12 banks, the attackers cost at most 0.1 points of AUPRC against their removal. With 6 they keep a weight of 1.00, and cost
12.6 and 6.1. The cause is the floor on the deviation, 0.25 over the number of banks. At 0.06 they cost 1.5 and 0, but a run on
`clusters` with no attacker and uneven work periods then rejects 20% of its updates instead of 4%, and loses 0.7. The floor is
unchanged, since three runs do not settle that trade-off.

### A lower least deviation in the first rounds

With 6 banks, the least deviation keeps the consensus gate closed, and sign flippers keep their weight. Starting it at a tenth, and
reaching the full value after 3.6 rounds, was tried on seeds 51 to 53. The flippers' weight went from 0.00, 1.00, 0.68 to 0.00, 0.04, 0.18
on `clusters`, but only from 1.00 to 0.91, 0.44, 0.95 on `payments`, where one honest run also had a trainer suspended. Not adopted.

## A signature that no hash covered
A fault run ended with an aggregator's alarm for a correct version. That version was committed in the second in which the test bed flipped one
bit per page on a replica's disk. The run's logs were lost, so the cause is inferred from the code, and each part is reproduced by `tests/store/test_update_signatures.py`.

1. An update's ID does not cover its signature and certificate, about 500 bytes. A replica took a copy with a flipped bit there for intact, counted it as a holder and served it.
2. The aggregator then downloaded the update again, once per replica, but through the failover policy. With one replica penalized and concurrent downloads
   advancing the rotation, every attempt could reach the same replica. So one replica, faulty or dishonest, could raise an alarm.

| Option | Cost | Decision |
|---|---|---|
| Verify the signature at every read | An ECDSA verification per read, and the log would need the roster | No |
| A CRC of each whole record | A second pass over every payload, and a new format of a released file | No |
| A CRC of the signature, in the envelope | 5 bytes. Readers of 0.7.0 skip the field | Yes |

The aggregator now asks each replica by its address. It raises the alarm only if a majority hold the update without a valid signature, and otherwise leaves the version unverified.
