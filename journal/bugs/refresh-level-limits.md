# Three faults of the evaluation after a data refresh

**Found by** an independent tester of the [level's fix](refresh-kept-the-old-level.md) (a model), on real processes. The causes are from the code.

| Trigger | Effect | Cause | New with that fix |
|---|---|---|---|
| Holdouts become harder and then easy again, while the trainers have lost their state during an alarm, or a replica of 0.6.0 combines the reports | The figures stay at 0.44, and the holdouts give 0.90. A replica of 0.6.0 can also serve negative figures | A rollback deletes provisional baselines with their `pending_shift`, and 0.6.0 drops that field | Yes |
| A gain, easier holdouts, and a rollback to before the gain | A false `regression` alarm, which returns after `rollback --best` | `move_baselines_to_best` subtracts the old holdouts' gain from the new ones | No |
| Two of five holdouts become harder | The mean falls by 19 points, and no figure moves. A third trainer can then move the figures by 37 | The robust mean clips the 2f largest changes | The second half |

**No fix was attempted.** They were found too late for another change to be tested. The level's fix stays, since the old fault needed only a refresh.
The first and third change no alarm and no best version.

**Tests.** Those marked `LEVEL_LIMIT` in `tests/evaluation/test_refresh_level.py` are expected to fail.

**Resolved** by [pairs with the best version](../federated-evaluation.md#pairs-with-the-best-version), which removed the baselines, the clamp and the shifts.
The cases are now in `tests/evaluation/test_figures.py`.
