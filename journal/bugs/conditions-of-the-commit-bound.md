# The docs added three conditions to promise 5

**Found by** comparing the fault model with the promise that a version commits within 60 s while K honest trainers are up.

One part was a bug, and is fixed. The rest cannot be removed. In each case below, exactly K trainers are up, so a version needs work from
every one: with fewer updates, f poisoned ones would exceed the share that the rule withstands. A 2 Mbit/s link carries 15 MB in 60 s.

## A bank that is behind after a partition

**Symptom.** A trainer between S/2 and S versions behind submitted nothing, although the store would have merged its update. If the buffer
needed it, commits stopped until it had downloaded up to S/2 deltas.

**Cause.** `synchronize()` always waited until it was within S/2 versions, to leave time for training and the upload. That margin is
useless while the head stands still.

**Fix.** While the store requests work, the limit is S. After each commit the bank then needs one more delta, whose size is limited to
what it can download between two commits. So being behind by up to S versions does not stop commits.

**Cost.** If other trainers fill the buffer first, such an update can be refused as stale.

**Test.** `test_trainer_up_to_max_staleness_behind_fills_a_starving_buffer` in `tests/trainer/test_lagging_trainer.py`.

**No fix beyond S.** Promise 3 forbids merging work on a version that is over S behind. A bank that is S + n behind must first receive n
deltas or the whole model, and a partition can make either exceed 15 MB. Declaring a newer base would break promise 3 in secret.

**No fix for the lag itself.** If deltas take a share u of the link, a partition of T seconds takes T u / (1 - u) to make up. Smaller deltas would
lower u, and `downlink_bytes_per_second` does that, at the price of every bank's learning. No promise bounds this time.

## A trainer without the model

Work is a function of the parameters of one of the last S versions. A new trainer knows none of their 200 MB, and no encoding
puts 50M trained values in 15 MB, which is 2.4 bits each. What it could send within 60 s was computed on other parameters, so it is not
work on the version that it names. Version 0, which a seed can give it, is too stale after S versions.

After a rollback, a trainer's own model descends from the undone versions, and work on it would bring them back. It restores the target from
its [history](../rollback.md) without a download. An admin may pin any version for any time, so no history of bounded size covers every
target, and a trainer that joined later never held it. Outside the history it is a new trainer.

Copying another trainer's `model` file avoids the download, and a bank's relays share one.

## A loop that does not answer the store's request

K trainers that each finish work every 15 minutes produce K updates in 15 minutes, and 60 s commits need 15 K. The difference can
only be partial work, and only the loop can produce that. `volary train` does, at any work period (`scenarios/slow_trainers.toml`). A
consortium whose trainers finish K updates every 20 s by themselves, as 1,200 do at 40 a second, never needs it.

| Option for a loop that makes no call | Why it fails |
|---|---|
| The background thread reads the parameters | A loop that trains a copy, or whose one step takes minutes, has no work there. Others temporarily hold values that are not work, such as averaged weights or a merged adapter, which would be sent as an honest update |
| The background thread sends the residual | There is none in the first work period or after it expires. It is also so small that it [lowers the bounds](idle-submits-cancel-work.md) of real updates |
| Empty updates, or versions that merge nothing | The version number would rise while the model stands still, and pending work would become stale |
| Sealing fewer than K updates | It gives up promise 4, and a delta would reveal few trainers' updates |

The cases without a fix are the last two tests of `tests/trainer/test_lagging_trainer.py`, which are expected to fail.
