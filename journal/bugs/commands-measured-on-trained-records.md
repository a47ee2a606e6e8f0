# `adapt`, `compare` and `follow` measured on records that had trained

**Found by** an independent tester who did a bank's work (a model), in release 0.8.0.

**Symptom.** A trainer began with 100 days of files, which grew to 200. `compare` then gave the shared version an AUPRC of 0.48, where later records gave 0.27, and called its records later than the
training records. At a bank with under 2,000 frauds it gave 0.33 for 0.25. When such a bank's history passed 160 days, `follow` kept a model of 0.21 although the head had 0.47.

**Cause.** Each command planned a split of its own. The trainer stores its first decision on the default maturity period, and the commands decided again. They also enlarged a holdout with under 200 frauds,
into records that the trainer had used, and `follow` planned that larger split without its stored state.

**Fix.** `--trainer CONFIG`, and `follow` with a trainer's file, continue the trainer's stored split without writing to it. Its window only moves forward, so they hold out a subset of what it reserves.
A holdout is enlarged only [if it has under five frauds](small-bank-could-not-follow.md). Without a trainer's split, the output says that the shared version may have trained on the records. `calibrate` says so under a privacy policy, where every record trains.
If `follow`'s deployed model has trained on the holdout, only the version in it is measured.

**Options without a trainer's split.** The files cannot show which default a trainer chose. An error would stop the documented command at every bank with a long history. But the newest records are reserved
under either decision, so the commands take them if the last 30 days have enough frauds to show a deficit of half, and show none over a tenth. Otherwise they apply 120 days, and warn.
Letting the trainer reserve a larger share by itself was rejected, since it would take training frauds from small banks that never adapt.

**Cost.** A bank needs about 50 frauds instead of 20 for `compare` at the default `holdout_fraction`, and its blend is fitted on fewer. It can raise that key before its trainer's first start.

**Test.** `tests/fraud/test_bank_history.py`, and the last tests of `tests/operations/test_following.py`.
