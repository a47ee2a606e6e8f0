# `--force-new-cluster` at two replicas forked the chain

**Found by** an independent tester of the recovery tools (a model).

**Symptom.** The operator ran step 2 of "Lost majority" at two replicas. Both led a cluster of their own, stored their
blobs at each other, and committed different models. Health was `healthy`.

**Cause.** etcd's quorum was the only condition for serving, and each cluster had one.

**Fix.** A replica serves only once a majority of the *roster* has [its ledger](etcd-database-damage.md), and a peer counts
only if each of the two is in the other's member list. Both forced replicas therefore wait, and `status` names the other
cluster. The third replica joins one of them. That cluster then has a majority, and the other forced replica rejoins it.

The command cannot refuse: it runs while all replicas are stopped. A survivor that reaches no majority of the replicas
still serves reads, since it cannot acknowledge a write without their disks.

**Test.** `test_two_forced_clusters_do_not_both_serve`.
