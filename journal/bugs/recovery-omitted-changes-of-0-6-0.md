# `store recover` did not report lost changes that release 0.6.0 had made

- **Found by** an independent tester of the upgrade (a model). A revoked trainer was a member again, and a pin and a rollback were gone.
- **Cause.** 0.6.0 saves no change at the admin, and its trainers state no roster number in a witness.
- **Fix.** The signed head carries the roster number, so any client's witness reveals a lost roster.
- **What remains.** A pin or a rollback by 0.6.0 is recorded only in the lost data. The command cannot list it, and says so. A new backup after the upgrade avoids the case.
- **Test.** `test_head_reveals_a_lost_roster_although_its_client_states_none`. `test_lost_pin_of_release_0_6_0_is_reported` is expected to fail.
