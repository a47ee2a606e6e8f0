# Replicas with an old roster ignored the replicas that were added later

**Found by** independent testers of the recovery tools and of the core (both models).

**Symptom.** Founders that had lost their disks knew only the first roster. "Lost majority" hung if the surviving disk
belonged to a later replica, and the `store init` that `status` advised created a second store beside it. A replica that
was down during a move likewise never formed a majority with the new replicas.

**Cause.** A replica asked only the replicas of its own roster for a newer one, and refused the calls of all others.

**Fix.** Each heartbeat names its sender's URL. A replica that does not serve still refuses an unlisted replica, but
notes that URL and asks it for the roster. No cluster is created while such a caller is known or the founders' rosters
differ, and a first start waits 2.5 s for heartbeats. `status` then points to "Lost majority" instead of `store init`.

If every later replica is down, nobody announces a URL, and the founders' `data_directory`s equal those of a first start. So `store init`
saves a record beside the replica's key, and grants no permission to create a cluster while that record exists. It says so, and exits
with 0, because a repeated `init` at one replica was always harmless. A serving replica saves the record too, for stores from 0.6.0.
The embedded store has no other replica, and keeps no record.

A revoked replica's key can announce a URL too. So a roster from there must [descend](roster-of-a-later-admin.md) from one
that an admin in the local roster has signed, unless the local roster is the first.

A roster file whose write had failed was never written again. That write is now repeated.

**What remains.** If a majority of the founders also lacks the record, for example after restoring the credentials from a backup that
is older than `store init`, and every later replica is down, their files and messages equal those of a first start. No rule can refuse that.

**Cost.** A first start takes 2.5 s longer. Replicas of release 0.6.0 announce no URL.

**Tests.** `tests/store/test_later_replicas.py` and `tests/store/test_second_store.py`, whose expected failure shows what remains.
