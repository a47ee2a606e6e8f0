# Holdout split and data refresh

## Problem

Release 0.5.0 held out by a hash of the row index. After 2,000 of 60,000 rows were dropped and 2,000 appended, 90% of
the holdout had been trained on, and its AUPRC rose from 0.56 to 0.94. A replaced file was ignored until a restart.

## Membership

These options were compared by reasoning, not by measurement.

| Option | Outcome |
|---|---|
| Hash of a transaction ID | Needs a column that the schema does not have, and a setting without a safe default |
| The newest records | Every held-out record later becomes a training record, and the schema keeps only the hour |
| Hash of the row's bytes | Changes with the file format, the column order and a late chargeback |
| A stored set of all training records | 320 MB at 40 million records, and it grows |
| Hash of the encoded features, without the label | Chosen |

Numbers are rounded to 1/1024 of their asinh before hashing. Exact bits would move most records when a bank switches
between float32 and float64. With rounding, a relative change of 1e-7 moves about one value in 10,000. An export that
rounds much more coarsely makes new records, as can [a new schema](bugs/successor-held-out-trained-records.md).

The hash has no salt, so a transaction that two trainers both hold is held out by both. The cost is that a schema with
few distinct records never trains on a tenth of them. A salt per bank would cure that, and let such a transaction leak.

## Changes of the split

A function of the record is not enough: the upgrade itself changes the function, and so does a larger
`holdout_fraction`. At either change the trainer reads its files once and stores the fingerprints of the records that
the new split would hold out but the old one trained on. That is 8 bytes for 9% of the records.

After an upgrade 1% of the old records remain, those that both splits hold out. If the file changed after the trainer's
first start, its old holdout is unknown, and none remain. Keeping the whole index holdout was rejected, because equal
records lay on both sides of it. A record that is absent at the change and returns later is not covered.

## Refresh

The first version read every file after any change, which takes minutes at 40 million records. Now each reservoir slot
records its file. A new file continues Algorithm R. Removing a file from a full reservoir leaves a uniform sample of
the rest, but refilling the free slots would favour the next file, so the capacity shrinks instead. A full pass
restores it, either at the usual resampling or once half is gone. With a window of 10 daily files that is one full pass
in about 7 days.

Polling was chosen over inotify, which does not see writes by other machines to a network file system.

## Memory and refresh time

| 40 million records, 20 features | Parquet | CSV |
|---|---|---|
| Peak memory of sampling, while the previous sample is in use | 985 MiB | 946 MiB |
| Peak memory of `volary evaluate` | 583 MiB | 544 MiB |
| New sample after a file of 100,000 records is added | 1.5 s | 1.4 s |

Command: `python benchmarks/stream_records.py DIRECTORY --format parquet|csv`. The figures are from one
core of an AMD EPYC machine.
