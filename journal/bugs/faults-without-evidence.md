# Fault runs could miss a fault

- **Found by** runs of `test_promises_hold_under_faults` and of the fault scenarios on a loaded machine.

| Symptom | Cause | Fix |
|---|---|---|
| No evidence of `wiped_disk` | A disk fault waits until the other replicas have no fault. On one core the wipe planned for 10 s began at 54 s, and the end of the run cancelled it with no error | A run continues until its scheduled faults have ended, and fails if one has not after 105 s |
| `lost_acknowledgement` had no effect | Trainers leave a replica that does not answer, so the loss had to begin during a save, and random delays could miss that | The injector stops the replica between the receipt of an update and its acknowledgement, and starts the loss then |
| `stalled_proposal` never began | An aggregator proposes only after it has verified every version | A faulty aggregator skips verification |
| A step fault could miss every step | A whole step could pass between two polls | The step process runs in slices of 1 ms until it is found computing |

- **Tests.** `test_delayed_fault_extends_the_run`. `test_promises_hold_under_faults` and its scenario are unchanged.
- **Two fixtures changed with it.** The launchers of `tests/support/machines.py` receive their start time after their imports. The attack test
  judges the `mean` rule by the median of the run's second half, since its AUPRC under attack changes tenfold within a few versions, and
  now requires that median of the default rule as well.
