# "Lost majority" hung if a later admin had signed the newest roster

- **Found by** an independent tester of the upgrade (a model). Two founders came from a backup, and ignored the intact replica that a second admin had added.
- **Cause.** A roster from an announced URL needed a signer whom the local roster lists.
- **Fix.** The replica fetches the parents from that URL, until a listed admin has signed one. Each parent must list the signer of its child.
- **Test.** `test_announced_roster_of_an_unknown_admin_is_adopted_only_after_its_parents`.
