# A promotion lost the deployed file's mode, group and link

**Found by** an independent tester of the reports (a model), in release 0.8.0.

**Symptom.** Under the umask 077, 0640 became 0600 and the group changed, so a scoring service lost access. A symbolic link was replaced, and its target kept the old model.

**Cause.** The new file was created with a mode that the umask masks, and renamed over the path as given.

**Fix.** `write_output_file` resolves the path and copies the group, mode and ACL before the rename. Every command that writes a model uses it. A group that cannot be set is an error, and leaves the old file.
The guard against overwriting a key now checks the link's target too.

**Test.** `test_promotion_keeps_the_link_and_the_access_to_its_target` in `tests/operations/test_following.py`, and `test_output_link_is_followed_unless_it_leads_to_a_key`.
