# `follow` deployed a slow decline of the shared version

**Found by** earlier tests of this project (by a model), which left it as a known issue.

**Symptom.** Each of several versions lost five points at a bank, and each was deployed as a tie, because the bank's own models made up for it on its own patterns.

**Cause.** The limit on the shared version's loss applied to one promotion. Only the fitted part's losses were added up.

**Fix.** The deployed file also stores the shared version's distance from its peak, `accumulated_shared_loss`, and a tie must keep it within the margin plus five points. Gains reduce it. A file without the key starts at 0.

**Cost.** While the shared version stays that far below its peak at a bank, only a gain beyond chance is deployed, so other banks' new patterns wait.

**Test.** `test_losses_of_the_shared_version_do_not_accumulate` in `tests/operations/test_following.py`.
