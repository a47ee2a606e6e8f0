# The test bed misjudged promise 5

**Found by** an independent tester of the limits (a model), and a review of the promises against the brief (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A running majority that waited at the start gate for minutes passed | Release 0.8.0 had made the checker count a waiting replica as down, which the promise does not | Every gap over 60 s with a running, connected majority is a violation. It names [the known issue](running-majority-waits.md) if the faults forced a wait, and the rest of the gap is within 60 s |
| On separate machines, a gap of 270 s was blamed on a slow recovery, whose share was 67 s | A resumed launcher did not mark its nodes as restarted, so a power loss looked like a pause | The merged history marks them. The message gives the gate's share of the gap |
| On separate machines, two storage nodes took 69 s to recover, and the run passed | The limit ran only while the launcher's own history showed a majority, and a machine has at most one replica | The history records the start of each recovery. The merged report applies the limit, also to one that never ends |
| `test_promises_hold_under_faults` skipped itself without traffic shaping | | With `CI=true` it fails |

The checker's model of the gate follows the [new removal rule](removal-weakened-the-store.md): 10 s for a stopped process, and 30 s for a paused or cut-off one, or a machine that is off.
It allows 10 s more before it relies on a removal. The model only labels a violation and suspends the recovery limit.

**Rerun.** The tester's case, in which one of three machines returns 75 s after the others, expected no violation. Under the promise's own wording it is one, now with the known issue.

**Cost.** A scenario that keeps a majority waiting for a minute now exits with 1.

**Limit.** The recovery after an outage of a whole machine is bounded only by promise 5.

**Tests.** `test_commit_gap_counts_while_the_gate_waits_and_names_the_issue`, `test_recovery_is_limited_while_the_replicas_have_a_quorum`, `test_availability.py`, and
`test_power_loss_of_the_replicas_machines_is_a_restart_and_not_a_pause`.
