# Backups and restores

## The problem

Release 0.7.0 had no backup command. An operator copied `data_directory`, put it back after a disaster, and the store
resumed as if nothing had happened. It then *inferred* what it had lost: from signed heads that clients presented, from
branch points and sampled hashes in each head, and from heads that admins had saved. `store recover` skipped the lost
numbers at 8 a second, withdrew those that were already reused, and replayed saved rosters.

Each fix to that inference produced another case. Fourteen of the store's 25 known issues, and dozens of files in `bugs/`,
came from it. The common cause was that old data could serve before anyone knew that it was old. The procedure took
three sections of the manual and five commands.

## The invariant

Restored data serves only in a new epoch, which the authority signs, whose numbers exceed every earlier one, and whose
roster has every known revocation. A halt records evidence, and withdraws only numbers that the store has used again.

## Gaps in the numbers, or a successor chain

| | Gap in one chain | Successor chain | Filled gap |
|---|---|---|---|
| A reader sees | Version 4,200, then 1,799,531,415,587 | Version 4,200, then 0 of another `chain_id` | Every number |
| Promise 2 | Holds | Holds per chain only. Two files say `version=100` | Holds |
| Running trainers | Continue, as after a rollback | Need a new configuration and state directory, at 300 banks | Continue |
| Pins, outcomes, audit | Stay in the chain | Stay in the old chain, which no longer serves | Stay |
| Cost | 25 files, +213 and -88 lines, with the roster's epoch | No change to the chain. A client-side migration was not built | One manifest for each number that *may* have been used |

A filled gap needs a bound on the lost history. Only the clock gives one, and at 1,000 numbers a second a day-old
backup needs 86 million manifests. The successor is the least invasive in the store, and the most for users.

The gap was less invasive than feared, for two reasons. The epoch's first version is an ordinary rollback, so trainers,
retention and the evaluation already knew that its parameters do not follow from its parent. And retention already
skipped "lost" ranges. What did break was every `range(first, last)`, the index's row count, and its checksum, whose
product overflowed SQLite's integers. The first run found one place that the search had missed: the index added the
number of staged rows to its highest version.

One integer is the epoch's identifier, its first version and its first roster's number. Every existing rule of the form
"the higher roster wins" then orders epochs too, in replicas and clients, and no message changed its type.

The price is 13-digit version numbers after a restore. Seconds instead of milliseconds would give 10 digits, but small
stores commit several versions a second, and would overtake the clock.

## Offline, in three steps

An online restore, in which the admin pushes an epoch to running replicas, would be one command. It was rejected without
being built. A wiped replica knows only the first roster, so it could not authenticate a later admin. And a single command
with `authority.key` could then replace a healthy store, without the banks that host it.

`prepare` works like the promise of Paxos: the replica stops serving, and reports its data with a nonce. `install`
consumes the nonce. The epoch's roster lists exactly the prepared replicas, and etcd bootstraps only with all of them. So
of two epochs that share a replica at most one starts, and an old epoch cannot be installed again. It also means that
a revoked replica is never revived, and that a lost renewal of a replica's certificate needs no special case.

Each replica keeps a checksummed copy of the ledger in a plain file, at most 1 s old. A backup is therefore a file copy in
the right order, the same for a running and a stopped replica, and needs no quorum. The first version of `prepare` read only
that copy, and lost an update that was acknowledged just before the stop. It now adds the later writes from the database.

## The models

`tests/store/test_epoch_model.py` explores every state within its bounds, and calls the real decision functions.
The order was not the planned one: the decisions were written first, and the models second.

**Numbers.** Two replicas, two disk losses, three preparations and two signed epochs, with cancellation, interrupted
installation, an old epoch that keeps running, and an admin's clock that is a day behind, right or a day ahead.

| Variant | States | Result |
|---|---|---|
| As built | 93,278 | No violation |
| Highest known number + 1,000,000, like etcd's `--bump-revision` | 642 | A replica publishes a lower number when one backup is restored twice |
| No nonce | 53 | Two models share a number, since an epoch starts twice |
| Every clock a day ahead in the first restore | 887 | A lower number. This remains: readers refuse it and halt the store, which records the number |

**Rosters.** Two admins revoke, renew and add one member again, between backups and restores that lack the other admin's
log. With both logs, no revoked certificate may be listed and no member lost. The test runs 5 steps. Runs of 7 steps found
three faults in the merge, none of which an example-based test had found. The last run passed in 454,736 states.

1. A member that was revoked and added again with a new key looked like a renewal across an epoch's first roster, and was
   revoked with the old key. A renewal must now keep a certificate.
2. A restore that listed a renewed certificate, without knowing its origin, looked like a deliberate readmission, and cancelled
   the member's revocation. Only the original certificate now does.
3. A member that two branches had added with different keys lost the key in use, since a member has at most two.

A grow-only set of revoked keys in each roster was the alternative. It would not cover revocations under 0.7.0, grows by
every yearly renewal, and misses a renewal of a revoked member in another branch.

## Revocations that no file has

The admin's directory may be as old as the backup. Trainers save the newest roster, and present it when
they see a new epoch. Halting on that evidence would have been simpler, but costs a second restore at every bank. The store
instead refuses the revoked certificates, and asks for `merge`.

## Old files that are put back

Nothing stops an operator from putting old files back. The first design only halted such a store, so the numbers that it had
committed meanwhile exported a second model, and a pin that no trainer had seen was lost unnoticed. Release 0.7.0 handled both.

An admin now keeps one witness, as a trainer does. The per-replica heads of 0.7.0 are not needed, since a head has a quorum's certificate.

| Way to find the fork | Cost | Wrong if |
|---|---|---|
| None | | The store has committed since the revert |
| Branch points and sampled hashes in each signed head (0.7.0) | A ledger write at each start, up to 700 bytes in each head, and agreement of a quorum on both | The fork falls between two samples |
| The witness carries the head's manifest (chosen) | One field and one function. Nothing on the commit path | A clock was wrong, and the fork is over two versions below the head |

The manifest gives the hashes of the head and its parent, and its seal time. A revert follows every commit that it loses, so a lower version with a later seal time is
no ancestor. An earlier release [gave up seal times](bugs/fast-clock-withdrew-surviving-versions.md), since one fast clock withdrew a
whole chain. Here the search stops at the first version that is not later, or that is over 5 minutes in the future, so only
versions within the clock's error of the head can be withdrawn wrongly. Both clock cases are expected failures.

A revert to before the replicas' keys were replaced at first caused no halt, since the reverted roster lists none of the head's signers.

| Unlisted certificates that count | Problem |
|---|---|
| All of a replica's member ID | Two revoked keys halt the store |
| Those of an admin-signed roster in the witness | The witness needs the chain of rosters, of up to 0.7 MB each |
| All, if this replica has signed under one that is its current or a later certificate (chosen) | A replica that did not sign ignores the witness. The client presents it to the others |

The first version accepted only a later certificate. A run with real processes, in which the data was reverted and the new key kept, then never halted.

## Other uses of a version's number

A run of six `volary train` processes with relays, evaluation and an aggregator across a gap led to two more.
The trigger probe took the number for the model's age. After a gap, every ratio of two numbers is 1, so it subtracted no honest
loss, and kept its reference for 64 versions even in a young model. It now counts versions. The dashboard placed the
holdout figures by number, so they all fell on two points. `final_version` remains a number, and a restore passes it.

## One lying replica

A replica's prepared directory is as untrusted as its answers. `sign` continues only from a head with a quorum's certificate,
and rebuilds the model from the oldest snapshot, comparing every later one. If a ledger is ahead of its files, no surviving
version may have a certificate, and the admin must name one with `--version`.

## Results

Real processes on three shared cores, with four SDK trainers that were not restarted, except after the upgrade. Each case ran once.
Every run checked that no reader's numbers fell, that no number had two hashes or parameter digests, that the pin
exported the same bytes, and that a trainer revoked after the backup was refused. All held.

| Replicas | Disaster | Last seen, restored | First merge after the start |
|---|---|---|---|
| 1 | Disk lost, online backup, restored twice | 59, 23 | 4.5 s, 5.6 s |
| 3 | Two disks lost, the survivor was paused for 3 versions | 28, 25 | 10.7 s |
| 3 | All lost, `cp -r` of a running replica | 21, 13 | 11.5 s |
| 3 | Two disks lost under 0.7.0, restored with this release | 28, 28 | 9.0 s |
| 5 | Four disks lost | 18, 18 | 11.4 s |

| Embedded store, one run each | `backup` | `sign` | `install` | Start to first merge |
|---|---|---|---|---|
| 50M parameters, 8 versions in the backup, restored twice | 2.6 s | 5.6 and 5.7 s | 4.7 and 5.4 s | 7.9 and 23.5 s, the second beside a test run |
| 50,000 synthetic versions of 100 outcomes, 452 MB | 4.3 s | 11.2 s | 5.1 s | 51 s, nearly all to rebuild the index |

`sign` first took 81 s on the long chain, since it wrote and fsynced the same empty delta for every version. A backup with all 33 snapshots
of the default retention at 50M parameters, about 7 GB, was not timed. The epoch's directory holds only the snapshots that
deltas cannot replace.

## Limits

- `sign` and the offline audit read the whole chain, and keep one hash for each version in memory. Backups are not incremental.
- The epoch's replicas keep their IDs and URLs. With none of their keys left, create a new consortium from `export --backup`.
- If the manifest of version n + 1 is on no disk and no ledger names n, nothing proves that n was committed, so it needs `--version`.

## Three faults that no restore can avoid

`sign` is a function of its sources and the clock. Each fault has two histories that give it the same input and need different outputs.

| Fault | The two histories | Why neither output serves both |
|---|---|---|
| A revocation that no source has | After the backup, an admin did or did not revoke a trainer | Refusing the trainer in the first means refusing every member of every backup until an admin confirms it, and that admin's files are what is missing. A trainer's roster ends the doubt, unless its signer is unknown: a revoked admin could have signed the same |
| An unknown epoch whose clocks were all ahead | That epoch exists with any number, or does not exist | For each number that `sign` could choose, the first history has a higher one. A fixed lead only moves the bound, since the earlier restore would have added it too |
| Numbers that a recovery by 0.6.0 lost | The versions below the recorded number were reused, or are the original ones | Both leave a valid chain and the same ledger, and 0.6.0 kept nothing of the lost history. Withdrawing them all would withdraw the whole earlier chain, with its pins |
