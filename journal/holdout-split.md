# Holdout split, late labels and the record source

## Problems

1. A holdout by row index leaked after any refresh: 90% of it had been trained on, and its AUPRC rose from 0.56 to 0.94. A hash of the record cured that.
2. The hash ignored time. With merchants that are compromised for a week, four real trainers published an AUPRC of 0.755, and the next three weeks gave 0.357.
3. Labels arrive 30 to 120 days late. With pending labels written as 0, calibration predicted 210 of 568 frauds. One null label made every later refresh
   fail, and the trainer went on with deleted records.
4. A trainer held a 7.6% sample of 40 million records, and parsed every file again for each new sample and each restart, which took 106 s.

## The hash

These options were compared by reasoning, not by measurement.

| Option | Outcome |
|---|---|
| Hash of a transaction ID | Needs a column that the schema does not have, and a setting without a safe default |
| Hash of the row's bytes | Changes with the file format, the column order and a late chargeback |
| A stored set of all training records | 320 MB at 40 million records, and it grows |
| Hash of the encoded features, without the label | Chosen |

Numbers are rounded to 1/1024 of their asinh before hashing. Exact bits would move most records when a bank switches
between float32 and float64. With rounding, a relative change of 1e-7 moves about one value in 10,000. An export that
rounds much more coarsely makes new records, as can [a new schema](bugs/successor-held-out-trained-records.md).

The hash has no salt, so a transaction that two trainers both hold is held out by both. The cost is that a schema with
few distinct records never trains on a tenth of them. A salt per bank would cure that, and let such a transaction leak.

## Holding out by time

Two demands conflict. The figure must come from records that the model knows nothing about, and a new pattern must be learned long before a window
that is 120 days old has passed it.

The first plan was to let some trainers train on all recent frauds while the others evaluate. Banks share merchants, so the first group would teach the
second group's episodes, and by the time that the window reaches a week, that week has been trained on. The split is therefore by record: a hash reserves
half, and the other half trains at once, but with the identifiers of a random legitimate record. Zeros in place of the identifiers were rejected,
since only frauds train during the maturity period, and "no merchant" would come to mean fraud.

A window alone was not enough, which was a wrong guess: an episode that began before the window is known from the training records, whereas the future's episodes
are not. A gap of the window's length, also without identifiers, removes most of that. Both are capped at 28 days, so that banks with long histories hold
out the same weeks and do not train on each other's.

The second wrong guess was that training at once means learning at once. Five days of a new pattern were 0.3% of a year's frauds, and its recall stayed near that
of a model that never saw it. On seeds 1 to 3, the recall was 0.13 as it was, 0.51 with every recent fraud doubled, 0.90 with a fifth of the weight on the last 28 days, and 0.97 with a
tenth on the last 7. The final rule counts the newest 4% of the frauds five times, because a span of days holds very few confirmed frauds when labels are late.

## Results

Simulated: one model on one generated bank, 4,000 records a day, `python benchmarks/time_split.py --seeds 21 22 23`. Those seeds were not tuned on, but the generator was.
Each row adds one change to the row above. A cell is the holdout's AUPRC / the next three weeks' AUPRC (the worst run's excess), then the new pattern's recall at 1% false positives.

| Split | 84 days | 365 days | 365 days, labels 30 to 90 days late | 84 days, with patterns that last two weeks |
|---|---|---|---|---|
| Random, no maturity | .68 / .52 (.21), .30 | .57 / .48 (.13), .07 | .48 / .45 (.06), .12 | .63 / .49 (.18), .51 |
| The whole window waits | .50 / .40 (.16), .01 | .50 / .44 (.10), .03 | .51 / .44 (.10), .03 | .46 / .37 (.16), .01 |
| Half of it trains | .60 / .49 (.14), .09 | .55 / .47 (.13), .05 | .56 / .47 (.13), .21 | .56 / .45 (.16), .12 |
| Without identifiers | .55 / .51 (.10), .65 | .50 / .44 (.11), .04 | .51 / .49 (.07), .49 | .52 / .45 (.14), .51 |
| A gap | .46 / .50 (.02), .55 | .47 / .44 (.09), .05 | .48 / .49 (.07), .43 | .45 / .44 (.06), .42 |
| The newest frauds repeated | .48 / .54 (-.01), .93 | .48 / .53 (-.01), .77 | .49 / .56 (-.05), .97 | .48 / .49 (.05), .89 |

With late labels, calibration predicted 0.77 of the future frauds under the random split, and 1.01 under the last row. The last row's excess is flattered:
the future holds the new pattern, which the model detects well and the window may lack. Before the repetition, on other seeds and with brief patterns, the worst excess was 0.14.

On real processes, the consortium of problem 2 now publishes 0.415, and the next three weeks give 0.424. With eight weeks of data and episodes of two, they are 0.452 and 0.434 (one run each).

The cost is that a model learns which merchant is compromised up to 176 days late, by which time most episodes are over. Such knowledge belongs in a feature,
such as the merchant's recent chargebacks, or in a block list.

## The maturity period

| Measured from | Outcome |
|---|---|
| The clock | An export that is a year old counts as final, though its last months were pending when it was written |
| The file's time | Copying changes it, and a file that is never rewritten never matures |
| The newest record | Chosen. It is the 99.9th percentile, so that one wrong date moves nothing. Times five years after the 90th percentile are ignored: with 0.3% of the dates at 9999-12-31, every pending label was final |

A fixed default of 120 days would refuse every trial with a few weeks of complete labels. Pending labels leave evidence, though: the last days lack frauds. So the default is waived for a short
history without that deficit. It misses a bank of which most frauds are reported at once. The decision is stored. Otherwise a growing history would move the window back into trained
records, and a directory that is being rewritten would look short for a moment and make pending labels final.

## Episodes in a column with few values

The count of values was only a proxy for "knowledge that expires". In an independent test (by a model), one of 30 channels had 60% fraud for a while, then the next. A column now also
counts as an identifier if over 5% of the older frauds had a value whose fraud rate was then significantly over three times its newest rate. Hiding every category would be simpler,
but a lasting new pattern in a channel or a country would then wait up to 176 days.

Simulated, 84 days, two seeds, thresholds set once. A cell is the holdout's AUPRC / the next three weeks'.

| Episodes last | By the count alone | Also by ended episodes | 40 channels |
|---|---|---|---|
| 7 days | .36 / .27 | .27 / .28 | .33 / .33 |
| 28 days | .52 / .27 | .26 / .26 | .29 / .31 |

A column's first episode still counts as a lasting pattern.

## Rewritten directories

The window is a fifth of the final records, and never moves back. A real trainer whose directory was deleted and rewritten from the newest file thus moved it to the last day: the holdout
fell from 641 records to 39, and stayed there. The window's start now advances no further than its end has, unless `holdout_fraction` is lowered.

## Confirmed frauds need a counterpart

At first only the confirmed frauds of the maturity period trained. An independent test (by a model) showed that whatever is new in that period, such as a channel, then occurs only in frauds.
The holdout is earlier, so its figure does not move. Now each pending week also trains a hashed share of its other records as legitimate, which gives it the final records' fraud rate,
and the newest 4% are repeated in both classes. Some of those records are unreported frauds, which costs a little without drift. Training all pending records as legitimate is the "random, no maturity" row above.

Simulated, with the generator of the table above, labels 30 to 90 days late, seeds 1 to 3, one design and no tuning. The new channel is harmless, and has 30% of the last 80 days.
A cell is the next three weeks' AUPRC (the worst run's), the new pattern's recall, and predicted over actual frauds.

| | Frauds alone | With counterparts |
|---|---|---|
| 365 days | .57 (.51), .96, 1.06 | .55 (.50), .88, 1.03 |
| 365 days, new channel | .35 (.30), .31, 15.1 | .54 (.48), .95, 1.01 |
| 140 days | .48 (.45), .99, 1.08 | .51 (.50), .91, 1.06 |
| 140 days, new channel | .33 (.31), .37, 14.6 | .51 (.49), .97, 1.11 |

With 140 days, the holdout has only four days of final labels, and its AUPRC was 10 to 16 points above the future's.

## Changes of the split

A function of the record is not enough: a larger fraction, a read option, a time column or a successor's columns change the function. The previous design reconstructed what each older
setting had read, by parsing the files again under candidate options, some with their old bugs. It took 300 lines and still had six open cases.

One rule replaces it. The state lists the fingerprints that are reserved. After any change, a present record that is not listed counts as trained, unless it is later than every earlier record. A conversion that keeps the values keeps the
holdout, and anything else costs only holdout records, until new ones arrive. Release 0.6.0 stored no list, so its split is recomputed once, unless an option that it lacked or misread is set.

## The record source

| Option | Outcome |
|---|---|
| A reservoir, drawn again in the background | The previous design. Each draw parses every file, and a removal shrinks it |
| Parquet row groups in random order | Files are sorted by time, so a block would be one day. Parsing gives 0.6 million records a second, and a restart still needs a pass for the split |
| An encoded copy, with random rows through a memory map | One disk read per record once it exceeds the page cache. Not timed |
| An encoded copy, shuffled within parts of 32 MiB and grouped by label | Chosen. A block reads one run of each part, and is a uniform sample |

The split is not part of the copy. Each record keeps its fingerprint and time, so moving the window costs one scan of 12 bytes a record. The copy is not synced to disk: the keys have a checksum,
each row is verified against its fingerprint, and a damaged entry is encoded again.

Real processes on a shared machine, 40 million records of 20 features in Parquet, 50M parameters: `volary train` first started in 57 s, and restarted in 6.9, 3.0 and 2.8 s, with a peak of 1.4 GB.
The 106 s of the previous design were measured on other files. The source alone delivers 1.9 to 3.6 million records a second ([figures](../docs/data.md#new-data)).

Polling was chosen over inotify, which does not see writes by other machines to a network file system.
