# Members waited in turn for an unreachable newest log, and never formed a quorum

**Found by** two independent testers, of the latest fixes and of the core (both models). The [preference for the newest log](reverted-disk-beside-a-cut-link.md) caused it.

**Symptom.** Five replicas made a cold start. The two with the newest log answered, but their etcd peer ports were cut. The other three served no head for 90 s, and for
100 s in a repetition.

**Cause.** The outdated members were delayed for 15 s, and restricted to the newest for 8 s. The first one was restarted as stalled after 18 s, and began the same wait.
Before that ended, the others were restarted. The three were never connected at the same time.

**Fix.** A member that is restarted as stalled before its first vote is neither delayed nor restricted again. That restores what its previous process was allowed to do.
The time under a restriction does not count as a stall, so the restart cannot end a restriction early. The same case now serves after 31 s on three shared cores, including the start of the processes.

**Test.** `test_member_that_is_restarted_as_stalled_does_not_wait_again_for_an_unreachable_newest_log` in `tests/store/test_reverted_disk_partition.py`.
