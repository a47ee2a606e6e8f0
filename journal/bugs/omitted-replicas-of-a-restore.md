# Replicas that a restore omitted blocked its epoch, or committed beside it

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** An omitted replica that ran on an empty disk kept the restored epoch from starting, also after it was stopped. And three of five replicas that
  were cut off during a restore stayed `ready` after the partition, and decided 52 updates in the ended epoch.
- **Cause.** Every unlisted caller counted for good as proof of an existing store. And the later epoch refuses unlisted replicas, so they could not read its roster.
- **Fix.** A caller of an earlier epoch counts only while it answers and has a quorum. Once the later epoch serves, it sends each such caller its first roster and a
  head that a majority of that roster has certified. A replica that still serves then retires its files. One without a quorum keeps them, and harms nobody.
- **Rejected.** Leaving on the authority's signature alone: one replica that kept a cancelled epoch's roster could then end the running store.
  Letting unlisted replicas read the roster: that includes the revoked ones.
- **Cost.** What the ended epoch has acknowledged since the restore is lost, as the restore implied. Its files stay in `retired-*/`.
  A replica of 0.8.0 ignores the proof. So does one that lists none of the restored replicas' certificates.
- **Scripts.** Both pass. One passed a `--version` above the head, which `sign` now refuses; a copy without that option was run.
- **Test.** `tests/store/test_omitted_replicas.py`.
