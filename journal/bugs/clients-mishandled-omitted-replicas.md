# Clients mishandled the replicas that a restore omitted

**Found by** an independent tester of the restore (a model), on real processes.

**Symptom.** After a restore at two of five replicas, `volary audit` failed on the healthy store with "no store replica served the request". After a second restore at the other three, the trainers never found the store, also after a restart.

**Cause.** A refusal was final once half of the configured URLs gave it, and three of them were down. And a client took every URL that a roster dropped for revoked, although an epoch only omits replicas.

**Fix.** A majority of the roster's replicas also makes a refusal final. URLs that disappear with a new epoch become fallbacks. Updates still go only to the certificates of the newest roster.

**Cost.** While no listed replica answers, a client also tries the omitted ones.

**Test.** `test_client_follows_restores_at_disjoint_replicas_and_counts_only_their_refusals` in `tests/store/test_competing_epochs.py`.
