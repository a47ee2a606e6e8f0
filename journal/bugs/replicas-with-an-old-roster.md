# Replicas with an old roster ignored the replicas that were added later

**Found by** independent testers of the recovery tools and of the core (both models).

**Symptom.** Founders that had lost their disks knew only the first roster. "Lost majority" hung if the surviving disk
belonged to a later replica, and the `store init` that `status` advised created a second store beside it. A replica that
was down during a move likewise never formed a majority with the new replicas.

**Cause.** A replica asked only the replicas of its own roster for a newer one, and refused the calls of all others.

**Fix.** Each heartbeat names its sender's URL. A replica that does not serve still refuses an unlisted replica, but
notes that URL and asks it for the roster. No cluster is created while such a caller is known or the founders' rosters
differ, and a first start waits 2.5 s for heartbeats. `status` then points to "Lost majority" instead of `store init`.

`store init` itself still succeeds: it runs while the replica is stopped, and only grants a permission.

A revoked replica's key can announce a URL too. So a roster from there needs the signature of an admin whom the local
roster lists, unless that is the first roster. A replica that missed both a move and the admin's renewal needs `seed_urls`.

A roster file whose write had failed was never written again. That write is now repeated.

**What remains.** If all founders lose their disks while every later replica is down, `store init` cannot know of them.

**Cost.** A first start takes 2.5 s longer. Replicas of release 0.6.0 announce no URL.

**Tests.** `tests/store/test_later_replicas.py`. `tests/store/test_second_store.py` shows what remains, and is expected to fail.
