# A data refresh gave a version another version's figure

- **Found by** an independent tester of the learning and evaluation (a model). After a rollback and a restart on new records, the status gave 0.20 for a model of 0.86, and the alarm stayed.
- **Cause.** Only figures of one holdout are compared. With too few unchanged holdouts, the store assumed that the quality was still the last figure,
  and kept that offset in the baselines. A fall at a refresh was absorbed in the same way.
- **Fix.** On a new holdout a trainer also scores its previous evaluated version and its references, which outlast a restart. The store derives the
  baseline from the best of these whose figure it knows. If none is known it still assumes no change, but from the restored version after a rollback.
- **Not chosen.** Scoring one version on the old and the new holdout: after a restart the old one is gone.
- **Cost.** Up to three more passes over the holdout per refresh or start, and one more model file in the state directory. Reports have a new optional
  field, which release 0.6.0 ignores.
- **Test.** `test_recovery_that_coincides_with_a_refresh_is_measured`.
