# The documented first start formed no store on btrfs

**Found by** an independent tester of the deployment (a model).

**Symptom.** After `store init` and the first start, every directory was `empty`.

**Cause.** The manual created the state directory with the group root. systemd therefore changed the owner of every file
at the first start. On btrfs that changes the ctime of the token, so the permission from `store init` looked like a copy.

**Fix.** The manual creates the directory with the service's group. The token check stays: a restored permission would
let a founder vote under its old ID with an empty log.

**Test.** `test_documented_state_directory_has_the_owner_and_group_that_systemd_expects`.
