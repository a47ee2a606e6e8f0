# A successor spent a record's budget again, and one replica's clock forfeited it

**Found by** an independent tester of the SDK (a model), on real processes.

**Symptom.** A successor whose schema added a timestamp column trained the same 20,000 records in 31 or 32 updates of a second lifetime. Separately, one replica was two hours ahead while it sealed the last
version before `require-privacy`. Every trainer then skipped to that time, and none trained in the first lifetime.

**Cause.** The time settings were only in the state directory, and a successor has a new one. Without a ledger, a trainer took its own earlier updates for those of a copy, and trusted `seal.time`, which no signer checks.

**Fix.** Each claim also writes the ledger beside the key, which all models share. `create-successor` refuses a schema that changes the default time column under a policy.
A current state directory that has never sent a private update skips nothing. Otherwise a seal that is ahead of the trainer's clock counts only as far as the clocks of a majority of the replicas have reached.
The trainer reads those from `/v1/dashboard`, which replicas of 0.8.0 serve too, and only in that rare case.

**Rejected.** Ignoring the seal would return budget to a restored machine whose clock is as old as its disk.

**Open.** Where the key's directory is read-only, the trainer warns, and a bank that changes `data.time_column` for a successor is not stopped.

**Cost.** One more file write for each claim. Under a policy, a successor cannot add a first timestamp column.

**Tests.** The tests of seals, clocks and the key's ledger in `tests/privacy/test_private_trainer.py`, and `test_successor_under_a_privacy_policy_keeps_the_dates_of_the_records`.
