# `change` omitted up to 3f honest trainers

**Found by** an independent tester (a model) that did a bank's work on the real programs.

**Symptom.** With f = 1, two of seven banks lost 2 points per evaluation. `change` stayed near 0, the best version followed the head, and there was no alarm after they had
lost over 20 points. A version with a negative `change` could also become the best.

**Cause.** The mean dropped f outliers and clipped 2f more, of either sign. A single trainer's fall was measured from the current best version, which moved with every step.

**Fix.**
- `change` clips only f deviations of each sign, which has the same worst-case bound. It must be positive for a new best version. The earlier means stay as further
  conditions, because false reports bias them less. Without them, two liars beside one small honest gain would select the best version.
- Each trainer reports its peak under the best versions, carried across holdouts by the pair, and saved in `holdout-peak.1`. More than f large falls from it are a regression,
  whatever the others gain. The threshold grows with the number of trainers, since f liars need only the unluckiest honest one.

**Failed attempt.** With peaks from every holdout, ten liars and one honest trainer with three frauds (peak 1.0, then 0.21) raised an alarm in a simulation of 100 banks. From ten frauds on, no
honest fall in that run passed a third of the threshold, so only those peaks count.

The peaks are not in the ledger, so the state keeps its format and size. Replicas of both releases agree on resets and rollbacks. They compute different figures, so the
release with a majority of the running replicas evaluates, and without one the evaluation waits.

**Result.** The first version stays the best, `change` is the true mean, and the alarm starts. In the synthetic slow fall that `follow` must not deploy, 1 of 60 seeds still fails.

In simulations of 100 banks with seed 2443, the best version was 0.0 and 0.3 points below the true best with honest reports (before: 0.1 and 0.3), and a fall of 3 points raised the alarm in 81 s.

**Cost.** False reports move the published `change` further within its bound: ten that claim an AUPRC of 0 lowered it by up to 2 points, and left the best version 1.0 point low instead of 0.1. f liars and one honest trainer that is really far below its peak stop the best version until
a rollback or `reset-evaluation`; that cannot be told from f + 1 harmed trainers. Trainers of release 0.8.0 report no peak.

**Test.** `test_change_includes_the_fall_of_more_than_f_trainers`, `test_gains_of_the_others_do_not_outweigh_harm_to_more_than_f_trainers` and their neighbours in
`tests/evaluation/test_present_banks.py`.
