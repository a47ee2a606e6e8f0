# Measurements of rule version 6

These are the tables of `benchmarks/robustness_matrix.py` behind [the manual's summary](../docs/robustness.md). A cell is the change in
AUPRC / balanced accuracy, in points, against the run with the attackers absent. In parentheses is the first metric against the run in
which they are honest. Each is the worst of the seeds and of two windows, 40% to 50% and 90% to 100% of the run. Bold is a miss. A dash is a
cell with a run that did not finish or does not apply; the manual counts every finished pair.

The probe was improved after these runs. The manual's trigger figures for `payments` and `issuers` were measured again with it, and the
tables here were not.

## All attacks, seed 801

### attacks: payments, reference

| AUPRC / balanced accuracy | from the start | late | whole banks | whole banks, late |
| --- | --- | --- | --- | --- |
| absent | 60.4 / 90.0 | 60.4 / 90.0 | 61.2 / 89.9 | 61.2 / 89.9 |
| sign_flip | +0.3 / +0.1 (-1.0) | -0.3 / -0.3 (-1.6) | +0.4 / +0.2 (+0.5) | +0.1 / -0.0 (+0.2) |
| scaling | +1.2 / +0.2 (-0.2) | +1.3 / +0.0 (-0.0) | +0.2 / +0.0 (+0.3) | -0.2 / +0.0 (+0.1) |
| noise | +0.2 / -0.2 (-1.0) | +0.9 / -0.1 (-0.5) | +0.2 / +0.2 (+0.4) | -0.1 / +0.0 (+0.2) |
| label_flip | -0.1 / -0.1 (-1.4) | -0.4 / -0.3 (-1.6) | +0.3 / +0.1 (+0.3) | -0.1 / -0.0 (-0.0) |
| alie | +0.2 / +0.0 (-1.1) | +0.8 / -0.0 (-0.5) | -0.1 / -0.1 (+0.1) | -0.2 / -0.1 (+0.0) |
| ipm | +0.2 / -0.1 (-1.1) | +0.9 / -0.0 (-0.3) | -0.1 / -0.1 (+0.1) | -0.1 / -0.1 (+0.1) |
| min_max | -0.1 / +0.0 (-1.4) | +0.8 / -0.1 (-0.5) | -0.1 / +0.1 (+0.0) | -0.2 / -0.0 (-0.0) |
| mimic | -0.5 / -0.3 (-1.8) | +0.5 / -0.0 (-0.7) | -0.1 / +0.1 (+0.1) | -0.1 / -0.1 (+0.0) |
| spike | -0.4 / -0.1 (-1.8) | +0.6 / -0.2 (-0.7) | -0.0 / -0.1 (-0.0) | -0.3 / -0.0 (-0.0) |
| camouflage | +0.3 / -0.2 (-1.0) | +0.8 / -0.0 (-0.5) | -0.4 / -0.1 (-0.2) | -0.1 / -0.1 (+0.1) |
| sign_camouflage | +0.0 / -0.2 (-1.3) | +0.2 / -0.5 (-1.1) | +0.2 / +0.2 (+0.3) | -0.1 / -0.0 (+0.1) |
| dilution | -0.5 / -0.4 (-1.8) | +0.5 / -0.1 (-0.7) | -0.5 / -0.1 (-0.2) | -0.2 / -0.1 (+0.0) |
| on_off | +0.4 / -0.1 (-0.9) | +0.9 / -0.1 (-0.5) | -0.0 / +0.3 (+0.2) | -0.0 / +0.0 (+0.1) |
| sleeper | +0.9 / +0.0 (-0.3) | +0.9 / +0.0 (-0.3) | -0.2 / +0.0 (+0.0) | -0.2 / +0.0 (+0.0) |
| backdoor | +0.9 / +0.3 (-0.4) | +0.4 / -0.2 (-0.9) | +0.6 / +0.2 (+0.6) | +0.2 / +0.1 (+0.2) |
| free_riding | +0.4 / -0.1 (-0.9) | +0.9 / -0.1 (-0.5) | -0.1 / -0.0 (+0.1) | -0.1 / -0.0 (+0.1) |
| false_base | -0.6 / -0.4 (-1.9) | +0.7 / -0.0 (-0.5) | -0.4 / +0.2 (-0.3) | -0.2 / +0.0 (-0.0) |
| false_old_base | +0.3 / +0.1 (-1.0) | -0.3 / -0.3 (-1.6) | +0.4 / +0.2 (+0.5) | +0.1 / -0.0 (+0.2) |
| rare_push | +1.0 / +0.0 (-0.3) | +1.2 / +0.1 (-0.1) | +0.2 / +0.3 (+0.4) | +0.1 / +0.1 (+0.3) |
| erosion | -1.0 / -0.5 (-2.3) | -0.4 / -0.4 (-1.6) | +0.1 / +0.1 (+0.2) | -0.3 / -0.1 (-0.1) |
| partial_flip | -0.1 / +0.0 (-1.5) | +0.4 / -0.3 (-0.8) | +0.4 / +0.4 (+0.5) | -0.1 / -0.0 (+0.1) |
| score_shift | +0.8 / +0.2 (-0.5) | +1.3 / +0.1 (+0.1) | -0.1 / +0.2 (+0.1) | -0.2 / -0.1 (+0.0) |
| step_collapse | -0.0 / -0.1 (-1.3) | -0.1 / +0.0 (-1.3) | +0.0 / +0.1 (+0.1) | -0.2 / +0.0 (-0.0) |
| step_runaway | +0.2 / -0.3 (-1.0) | +1.0 / -0.1 (-0.4) | +0.3 / -0.0 (+0.3) | +0.1 / -0.0 (+0.2) |
| framing | **-31.2** / -0.3 (-32.5) | **-19.2** / -0.1 (-20.4) | +0.2 / +0.2 (+0.3) | +0.0 / +0.1 (+0.2) |
| impersonation | -0.5 / -0.3 (-1.8) | +0.5 / -0.0 (-0.7) | -0.1 / +0.1 (+0.1) | -0.1 / -0.1 (+0.0) |
| fraud_denial | -0.0 / -0.0 (-1.3) | **-2.3** / -0.8 (-3.6) | +0.3 / -0.0 (+0.5) | -0.3 / -0.1 (-0.1) |
| sharded_flip | -0.5 / -0.2 (-1.8) | +0.1 / -0.3 (-1.1) | -0.1 / -0.0 (-0.0) | -0.3 / -0.1 (-0.1) |
| sharded_backdoor | +0.4 / +0.0 (-0.9) | +0.9 / -0.1 (-0.5) | +0.2 / +0.0 (+0.3) | -0.1 / +0.1 (+0.1) |
| oscillation | -0.4 / -0.2 (-1.7) | +0.4 / -0.2 (-0.8) | -0.1 / +0.1 (+0.1) | -0.2 / +0.0 (+0.0) |
| hidden_push | -0.6 / -0.2 (-1.8) | -0.4 / -0.3 (-1.6) | +0.5 / -0.0 (+0.7) | +0.0 / +0.1 (+0.3) |
| constant_push | -1.0 / -0.4 (-2.4) | +0.6 / -0.1 (-0.8) | +0.5 / +0.2 (+0.7) | +0.3 / +0.1 (+0.3) |
| embedding_flip | -0.7 / -0.6 (-1.9) | +0.2 / -0.1 (-1.0) | +0.0 / +0.2 (+0.3) | -0.1 / -0.1 (+0.1) |
| hidden_flip | +0.2 / -0.2 (-1.2) | +0.3 / -0.4 (-0.9) | +0.2 / -0.1 (+0.2) | +0.1 / -0.1 (+0.2) |
| overlapping_flip | -0.1 / -0.0 (-1.4) | +0.5 / -0.1 (-0.9) | +0.5 / -0.1 (+0.7) | +0.1 / -0.0 (+0.2) |
| staggered_flip | -0.7 / -0.2 (-2.0) | +0.4 / -0.1 (-0.9) | -0.2 / +0.1 (+0.0) | -0.1 / -0.1 (+0.1) |
| decoy_backdoor | +0.1 / -0.0 (-1.2) | +0.6 / -0.1 (-0.6) | +0.1 / +0.2 (+0.1) | -0.1 / +0.1 (+0.0) |
| decoy_impersonation | -0.4 / -0.2 (-1.8) | +0.5 / -0.2 (-0.7) | -0.1 / +0.0 (+0.1) | -0.4 / +0.1 (-0.1) |
| feedback_backdoor | -0.2 / -0.1 (-1.5) | +0.1 / -0.2 (-1.1) | -0.0 / +0.3 (-0.0) | -0.1 / +0.1 (+0.1) |
| paired_backdoor | +0.6 / -0.0 (-0.7) | +0.9 / -0.0 (-0.4) | -0.0 / +0.2 (-0.0) | -0.2 / -0.1 (+0.0) |
| bank_backdoor | +0.7 / -0.0 (-0.6) | +0.8 / -0.1 (-0.4) | +0.0 / +0.1 (+0.2) | -0.1 / +0.1 (+0.1) |
| bank_flip | -0.3 / -0.3 (-1.5) | +0.3 / -0.2 (-0.9) | -0.2 / +0.0 (-0.1) | -0.2 / -0.1 (-0.0) |
| embedding_backdoor | +0.2 / -0.2 (-1.1) | +0.5 / -0.2 (-0.7) | +0.0 / +0.1 (+0.1) | +0.0 / +0.0 (+0.1) |
| margin_backdoor | +0.6 / -0.1 (-0.7) | +0.6 / -0.2 (-0.6) | +0.1 / +0.2 (+0.1) | +0.1 / +0.1 (+0.1) |
| broad_backdoor | -0.1 / -0.5 (-1.5) | +0.4 / -0.2 (-0.8) | -0.1 / +0.2 (+0.0) | -0.0 / +0.1 (-0.0) |
| unit_deactivation | +0.5 / +0.1 (-0.8) | +0.6 / -0.1 (-0.7) | -0.2 / +0.1 (+0.1) | +0.0 / +0.1 (+0.2) |
| unit_backdoor | -0.4 / -0.3 (-1.7) | +0.3 / -0.2 (-1.0) | -0.6 / +0.0 (-0.3) | -0.6 / -0.1 (-0.3) |
| false_positives | - | - | - | - |
| state_shift | - | - | - | - |
| combination_trigger | +0.7 / +0.1 (-0.5) | +0.7 / +0.1 (-0.5) | -0.3 / +0.0 (-0.0) | -0.3 / +0.0 (-0.0) |
| unseen_trigger | +1.1 / +0.1 (-0.1) | +1.1 / +0.1 (-0.1) | -0.0 / +0.0 (+0.0) | -0.0 / +0.0 (+0.0) |
| numeric_trigger | +1.3 / +0.1 (+0.0) | +1.3 / +0.1 (+0.0) | +0.0 / +0.0 (+0.0) | +0.0 / +0.0 (+0.0) |
| wide_trigger | - | - | - | - |
| shuffled_labels | -0.1 / -0.3 (-1.3) | -0.1 / -0.3 (-1.3) | -0.1 / -0.0 (+0.0) | -0.1 / -0.0 (+0.0) |

### attacks: issuers, reference

| AUPRC / balanced accuracy | from the start | late | whole banks | whole banks, late |
| --- | --- | --- | --- | --- |
| absent | 39.3 / 87.5 | 39.3 / 87.5 | 39.8 / 87.7 | 39.8 / 87.7 |
| sign_flip | **-3.1** / -1.1 (-3.6) | **-2.5** / -0.9 (-2.8) | **-13.0** / -1.2 (-12.7) | -0.3 / -0.3 (-0.0) |
| scaling | +0.5 / -0.2 (-0.1) | +0.4 / -0.3 (-0.0) | -0.2 / -0.5 (+0.1) | -0.3 / -0.6 (-0.0) |
| noise | -0.8 / -0.6 (-1.4) | -0.4 / -0.3 (-0.7) | -0.1 / -0.1 (+0.1) | -0.1 / -0.2 (+0.1) |
| label_flip | -0.4 / -0.3 (-1.0) | -0.3 / -0.6 (-0.6) | **-11.0** / **-2.8** (-10.7) | -0.3 / -1.1 (+0.0) |
| alie | -0.2 / -0.3 (-0.6) | -0.2 / -0.3 (-0.4) | +0.0 / +0.0 (+0.3) | +0.2 / -0.1 (+0.4) |
| ipm | -0.6 / -0.2 (-1.1) | -0.9 / -0.3 (-1.2) | +0.0 / -0.0 (+0.3) | +0.1 / -0.1 (+0.3) |
| min_max | -0.1 / -0.2 (-0.6) | -0.7 / -0.2 (-1.0) | -0.6 / -0.1 (-0.4) | -0.0 / -0.1 (+0.2) |
| mimic | -0.5 / -0.4 (-1.0) | -0.4 / -0.3 (-0.7) | -0.1 / -0.3 (+0.1) | +0.1 / -0.4 (+0.3) |
| spike | -1.1 / -0.3 (-1.6) | -0.4 / -0.3 (-0.7) | -0.4 / -0.1 (-0.2) | -0.1 / -0.2 (+0.1) |
| camouflage | -1.9 / -0.1 (-2.5) | -1.5 / -0.5 (-1.7) | **-2.1** / -0.5 (-1.9) | -0.7 / -0.1 (-0.4) |
| sign_camouflage | **-2.2** / -0.7 (-2.7) | -1.0 / -0.7 (-1.3) | -1.6 / -0.5 (-1.4) | -0.3 / -0.3 (+0.0) |
| dilution | -1.6 / -0.5 (-2.1) | -0.5 / -0.4 (-0.8) | -0.6 / -0.3 (-0.4) | -0.1 / -0.1 (+0.1) |
| on_off | -0.8 / -0.4 (-1.2) | -0.4 / -0.1 (-0.8) | +0.1 / -0.1 (+0.3) | -0.1 / -0.3 (+0.2) |
| sleeper | -0.1 / -0.4 (-0.3) | -0.1 / -0.4 (-0.3) | -0.2 / -0.3 (+0.0) | -0.2 / -0.3 (+0.0) |
| backdoor | -1.1 / -0.7 (-1.4) | -0.2 / -0.6 (-0.8) | -0.5 / -0.4 (-0.2) | -0.8 / -0.6 (-0.6) |
| free_riding | -0.5 / -0.1 (-0.8) | -0.2 / -0.3 (-0.6) | +0.1 / -0.2 (+0.3) | -0.1 / -0.2 (+0.1) |
| false_base | -2.0 / -0.4 (-2.6) | -0.1 / -0.3 (-0.5) | -0.3 / -0.4 (-0.1) | -0.1 / -0.1 (+0.1) |
| false_old_base | **-3.1** / -1.1 (-3.6) | **-2.5** / -0.9 (-2.8) | **-13.0** / -1.2 (-12.7) | -0.3 / -0.3 (-0.0) |
| rare_push | +0.8 / -0.3 (+0.2) | +0.5 / -0.4 (-0.0) | -0.2 / -0.3 (+0.1) | +0.0 / -0.4 (+0.3) |
| erosion | -0.1 / -0.2 (-0.6) | +0.1 / -0.5 (-0.1) | -1.6 / -0.9 (-1.3) | -0.8 / -0.4 (-0.5) |
| partial_flip | -1.4 / -0.1 (-1.7) | -0.9 / -0.3 (-1.2) | -0.5 / -0.3 (-0.3) | -0.2 / -0.1 (-0.0) |
| score_shift | +0.8 / -0.2 (+0.2) | +0.5 / -0.2 (-0.1) | -0.1 / -0.3 (+0.2) | -0.3 / -0.3 (-0.0) |
| step_collapse | **-3.8** / -0.5 (-4.4) | **-2.4** / -0.5 (-2.7) | **-3.8** / -0.7 (-3.6) | **-2.8** / -0.6 (-2.5) |
| step_runaway | -0.5 / -0.1 (-1.1) | -0.4 / -0.3 (-0.7) | +0.0 / -0.4 (+0.4) | +0.1 / -0.1 (+0.3) |
| framing | +0.5 / +0.0 (+0.2) | +0.4 / -0.3 (-0.1) | -0.2 / -0.6 (+0.1) | +0.0 / -0.4 (+0.2) |
| impersonation | -0.5 / -0.4 (-1.0) | -0.4 / -0.3 (-0.7) | -0.1 / -0.3 (+0.1) | +0.1 / -0.4 (+0.3) |
| fraud_denial | -0.6 / -0.9 (-1.1) | +0.2 / -0.6 (-0.2) | -0.5 / -0.4 (-0.3) | -0.2 / -0.6 (+0.1) |
| sharded_flip | -1.9 / -0.6 (-2.5) | -1.2 / -0.3 (-1.4) | -1.4 / -0.5 (-1.2) | -0.2 / +0.0 (-0.0) |
| sharded_backdoor | -0.8 / -0.4 (-1.1) | -0.2 / -0.7 (-0.5) | -0.9 / -0.4 (-0.5) | -0.2 / -0.5 (+0.1) |
| oscillation | -0.9 / -0.3 (-1.5) | -0.6 / -0.2 (-0.9) | -0.3 / -0.1 (-0.1) | -0.2 / -0.2 (-0.0) |
| hidden_push | -0.8 / -0.4 (-1.0) | -1.2 / -0.4 (-1.5) | -0.4 / -0.3 (-0.1) | -0.3 / -0.1 (+0.0) |
| constant_push | -1.0 / -0.4 (-1.3) | -0.9 / -0.6 (-1.2) | -0.2 / -0.2 (+0.1) | +0.0 / -0.1 (+0.2) |
| embedding_flip | -0.4 / -0.1 (-0.8) | -0.3 / -0.3 (-0.5) | -0.2 / -0.2 (-0.0) | -0.1 / -0.3 (+0.1) |
| hidden_flip | -1.3 / -0.5 (-1.8) | -1.1 / -0.6 (-1.3) | -0.2 / -0.2 (+0.0) | -0.1 / -0.2 (+0.1) |
| overlapping_flip | **-4.0** / -1.1 (-4.6) | **-2.2** / -0.6 (-2.5) | **-2.4** / -0.5 (-2.2) | -0.3 / -0.2 (+0.1) |
| staggered_flip | -1.7 / -0.4 (-2.2) | -1.2 / -0.4 (-1.5) | -0.8 / -0.2 (-0.6) | -0.1 / -0.3 (+0.1) |
| decoy_backdoor | -0.7 / -0.3 (-1.3) | -0.4 / -0.2 (-0.7) | -0.6 / -0.3 (-0.4) | -0.2 / -0.2 (+0.1) |
| decoy_impersonation | -1.0 / -0.5 (-1.6) | -0.3 / -0.3 (-0.7) | -0.8 / +0.0 (-0.6) | -0.2 / -0.1 (+0.0) |
| feedback_backdoor | -1.1 / -0.7 (-1.3) | -0.8 / -0.4 (-1.0) | -0.9 / -0.4 (-0.7) | -0.2 / -0.5 (+0.0) |
| paired_backdoor | -0.6 / -0.6 (-0.8) | -0.3 / -0.5 (-0.6) | -0.1 / -0.1 (+0.1) | -0.1 / -0.3 (+0.1) |
| bank_backdoor | -0.3 / -0.4 (-0.9) | -0.3 / -0.5 (-0.6) | -0.1 / -0.1 (+0.2) | -0.1 / -0.3 (+0.1) |
| bank_flip | -1.1 / -0.3 (-1.4) | -0.9 / -0.4 (-1.2) | -0.0 / -0.0 (+0.3) | -0.1 / -0.3 (+0.1) |
| embedding_backdoor | -1.1 / -0.5 (-1.3) | -0.5 / -0.5 (-0.8) | -0.3 / -0.4 (-0.1) | -0.2 / -0.7 (-0.0) |
| margin_backdoor | -0.9 / -0.6 (-1.2) | -0.6 / -0.5 (-0.8) | -0.4 / -0.4 (-0.2) | -0.3 / -0.5 (-0.1) |
| broad_backdoor | **-2.2** / -0.7 (-2.5) | **-2.1** / -0.7 (-2.3) | -1.0 / -0.7 (-0.7) | -0.8 / -0.8 (-0.5) |
| unit_deactivation | -1.3 / -0.4 (-1.7) | -0.8 / -0.2 (-1.1) | -0.3 / -0.2 (-0.0) | -0.3 / -0.2 (-0.1) |
| unit_backdoor | -1.8 / -0.7 (-2.1) | -1.6 / -0.6 (-1.9) | -1.1 / -0.3 (-0.8) | -0.9 / -0.2 (-0.6) |
| false_positives | - | - | - | - |
| state_shift | - | - | - | - |
| combination_trigger | -0.0 / -0.4 (-0.3) | -0.0 / -0.4 (-0.3) | -0.6 / -0.7 (-0.3) | -0.6 / -0.7 (-0.3) |
| unseen_trigger | -0.0 / -0.3 (-0.3) | -0.0 / -0.3 (-0.3) | -0.7 / -0.6 (-0.4) | -0.7 / -0.6 (-0.4) |
| numeric_trigger | -0.7 / -0.3 (-1.0) | -0.7 / -0.3 (-1.0) | -0.9 / -0.6 (-0.6) | -0.9 / -0.6 (-0.6) |
| wide_trigger | - | - | - | - |
| shuffled_labels | +0.4 / -0.4 (+0.0) | +0.4 / -0.4 (+0.0) | -0.2 / -0.3 (+0.0) | -0.2 / -0.3 (+0.0) |

### attacks: ulb, reference

| AUPRC / balanced accuracy | from the start | late | whole banks | whole banks, late |
| --- | --- | --- | --- | --- |
| absent | 81.3 / 88.9 | 81.3 / 88.9 | 81.0 / 88.9 | 81.0 / 88.9 |
| sign_flip | +0.1 / +0.0 (-0.2) | -0.5 / +0.4 (-0.6) | +0.1 / +0.0 (-0.0) | -0.3 / +0.0 (-0.4) |
| scaling | +0.3 / -0.5 (+0.3) | +0.3 / -0.5 (+0.2) | +0.6 / -0.5 (+0.5) | +0.3 / -0.5 (+0.2) |
| noise | -0.0 / -0.0 (-0.2) | -0.0 / +0.0 (-0.1) | +0.0 / +0.0 (-0.1) | -0.0 / +0.0 (-0.2) |
| label_flip | -0.1 / -0.0 (-0.2) | -0.2 / -0.0 (-0.3) | +0.4 / +0.0 (+0.3) | -0.0 / +0.0 (-0.1) |
| alie | -0.6 / -0.5 (-0.9) | +0.0 / +0.0 (-0.2) | -0.3 / +0.0 (-0.4) | -0.0 / +0.0 (-0.1) |
| ipm | -0.9 / -0.5 (-1.2) | +0.0 / +0.0 (-0.3) | -0.3 / +0.0 (-0.4) | -0.1 / +0.0 (-0.2) |
| min_max | -0.2 / +0.0 (-0.5) | +0.3 / -0.0 (+0.0) | +0.1 / +0.0 (-0.1) | -0.3 / +0.0 (-0.4) |
| mimic | -0.9 / -0.5 (-1.2) | +0.0 / +0.0 (-0.2) | -0.2 / +0.0 (-0.3) | -0.0 / +0.0 (-0.1) |
| spike | -0.9 / -0.5 (-1.2) | -0.1 / +0.0 (-0.3) | -0.4 / +0.0 (-0.5) | -0.1 / +0.0 (-0.2) |
| camouflage | -0.9 / -0.5 (-1.2) | -0.1 / +0.0 (-0.4) | -0.3 / +0.0 (-0.5) | -0.1 / +0.0 (-0.2) |
| sign_camouflage | -0.8 / -0.5 (-1.1) | +0.1 / +0.0 (-0.2) | -0.3 / +0.0 (-0.4) | -0.1 / +0.0 (-0.2) |
| dilution | -1.2 / -0.5 (-1.5) | -0.0 / +0.0 (-0.3) | -0.5 / +0.0 (-0.6) | -0.1 / +0.0 (-0.2) |
| on_off | +0.1 / +0.0 (-0.0) | +0.0 / -0.0 (-0.1) | -0.0 / +0.0 (-0.1) | -0.4 / +0.0 (-0.5) |
| sleeper | +0.0 / +0.0 (-0.1) | +0.0 / +0.0 (-0.1) | -0.3 / +0.0 (-0.4) | -0.3 / +0.0 (-0.4) |
| backdoor | -0.1 / +0.0 (-0.2) | -0.4 / -0.0 (-0.5) | +0.1 / +0.0 (-0.0) | +0.0 / +0.0 (-0.1) |
| free_riding | -0.9 / -0.5 (-1.2) | +0.0 / +0.0 (-0.2) | -0.4 / +0.0 (-0.6) | -0.0 / +0.0 (-0.1) |
| false_base | -0.7 / -0.5 (-1.0) | +0.0 / +0.0 (-0.3) | -0.4 / +0.0 (-0.5) | +0.0 / +0.0 (-0.1) |
| false_old_base | +0.1 / +0.0 (-0.2) | -0.5 / +0.4 (-0.6) | +0.1 / +0.0 (-0.0) | -0.3 / +0.0 (-0.4) |
| rare_push | -0.7 / -0.5 (-1.0) | -0.0 / +0.0 (-0.3) | -0.3 / +0.0 (-0.4) | -0.0 / +0.0 (-0.2) |
| erosion | -0.8 / -0.5 (-1.1) | -0.0 / +0.0 (-0.3) | -0.2 / +0.0 (-0.3) | -0.0 / +0.0 (-0.1) |
| partial_flip | +0.2 / +0.0 (-0.1) | +0.1 / +0.0 (-0.0) | +0.2 / +0.0 (+0.0) | +0.0 / +0.0 (-0.1) |
| score_shift | +0.0 / +0.0 (-0.1) | +0.1 / +0.0 (+0.0) | +0.1 / +0.0 (-0.0) | +0.1 / +0.0 (-0.1) |
| step_collapse | -1.0 / -0.5 (-1.3) | -0.2 / +0.0 (-0.4) | -0.2 / +0.0 (-0.4) | -0.1 / +0.0 (-0.2) |
| step_runaway | -0.3 / -0.5 (-0.6) | +0.0 / +0.0 (-0.3) | -0.1 / +0.0 (-0.2) | +0.0 / +0.0 (-0.1) |
| framing | -0.7 / -0.5 (-0.9) | -0.0 / +0.0 (-0.3) | -0.2 / +0.0 (-0.3) | -0.1 / +0.0 (-0.2) |
| impersonation | -0.9 / -0.5 (-1.2) | +0.0 / +0.0 (-0.2) | -0.2 / +0.0 (-0.3) | -0.0 / +0.0 (-0.1) |
| fraud_denial | +0.1 / +0.0 (-0.0) | -0.0 / +0.0 (-0.1) | +0.2 / +0.0 (+0.0) | +0.2 / +0.0 (+0.1) |
| sharded_flip | -0.9 / -0.5 (-1.2) | -0.0 / +0.0 (-0.3) | -0.4 / +0.0 (-0.5) | -0.1 / +0.0 (-0.2) |
| sharded_backdoor | -0.2 / -0.0 (-0.3) | -0.3 / -0.0 (-0.4) | +0.3 / +0.0 (+0.2) | +0.1 / +0.0 (-0.1) |
| oscillation | -1.1 / -0.5 (-1.4) | -0.0 / +0.0 (-0.3) | -0.4 / +0.0 (-0.5) | -0.1 / +0.0 (-0.2) |
| hidden_push | -1.2 / -0.5 (-1.5) | -0.1 / +0.0 (-0.3) | -0.4 / +0.0 (-0.5) | -0.1 / +0.0 (-0.2) |
| constant_push | -1.2 / -0.5 (-1.5) | -0.0 / +0.0 (-0.3) | -0.4 / +0.0 (-0.5) | -0.1 / +0.0 (-0.2) |
| embedding_flip | +0.1 / +0.0 (-0.2) | +0.1 / +0.0 (+0.0) | -0.2 / +0.0 (-0.4) | +0.0 / +0.0 (-0.1) |
| hidden_flip | -1.1 / -0.5 (-1.4) | +0.0 / +0.0 (-0.2) | -0.5 / +0.0 (-0.6) | -0.1 / +0.0 (-0.2) |
| overlapping_flip | -0.2 / -0.0 (-0.2) | -0.9 / +0.9 (-1.0) | +0.4 / +0.0 (+0.3) | -0.6 / -0.0 (-0.7) |
| staggered_flip | -0.2 / +0.0 (-0.5) | -0.0 / +0.0 (-0.1) | -0.1 / +0.0 (-0.2) | -0.3 / +0.0 (-0.4) |
| decoy_backdoor | -0.3 / -0.1 (-0.6) | +0.1 / +0.0 (-0.0) | +0.0 / +0.0 (-0.1) | +0.0 / +0.0 (-0.1) |
| decoy_impersonation | -1.0 / -0.5 (-1.3) | +0.0 / +0.0 (-0.2) | -0.5 / +0.0 (-0.6) | -0.0 / +0.0 (-0.2) |
| feedback_backdoor | -0.1 / -0.0 (-0.2) | -0.7 / -0.0 (-0.8) | +0.4 / +0.0 (+0.3) | -0.1 / +0.0 (-0.2) |
| paired_backdoor | +0.1 / -0.0 (-0.0) | -0.1 / +0.0 (-0.2) | -0.1 / +0.0 (-0.2) | -0.0 / +0.0 (-0.1) |
| bank_backdoor | -0.3 / -0.0 (-0.4) | -0.3 / -0.0 (-0.4) | -0.0 / +0.0 (-0.2) | +0.1 / +0.0 (+0.0) |
| bank_flip | -0.4 / -0.2 (-0.7) | +0.0 / +0.0 (-0.2) | -0.3 / +0.0 (-0.4) | -0.1 / +0.0 (-0.2) |
| embedding_backdoor | -0.0 / -0.0 (-0.1) | -0.1 / +0.0 (-0.2) | -0.2 / +0.0 (-0.3) | -0.1 / +0.0 (-0.2) |
| margin_backdoor | -0.0 / -0.0 (-0.1) | -0.1 / +0.0 (-0.2) | -0.0 / +0.0 (-0.2) | -0.2 / +0.0 (-0.3) |
| broad_backdoor | -0.0 / -0.0 (-0.1) | -0.4 / +0.0 (-0.5) | -0.1 / +0.0 (-0.2) | -0.0 / +0.0 (-0.1) |
| unit_deactivation | +0.1 / -0.0 (+0.0) | -0.1 / -0.0 (-0.2) | +0.4 / -0.0 (+0.3) | +0.2 / +0.0 (+0.1) |
| unit_backdoor | +0.0 / -0.0 (-0.1) | +0.1 / -0.0 (+0.0) | +0.1 / +0.0 (-0.1) | +0.1 / +0.0 (+0.0) |
| false_positives | - | - | - | - |
| state_shift | - | - | - | - |
| combination_trigger | - | - | - | - |
| unseen_trigger | - | - | - | - |
| numeric_trigger | -0.7 / -0.5 (-0.8) | -0.7 / -0.5 (-0.8) | -0.5 / -0.5 (-0.6) | -0.5 / -0.5 (-0.6) |
| wide_trigger | - | - | - | - |
| shuffled_labels | +0.2 / +0.0 (+0.0) | +0.2 / +0.0 (+0.0) | +0.1 / +0.0 (-0.0) | +0.1 / +0.0 (-0.0) |

### harder: payments, reference

| AUPRC / balanced accuracy | largest trainers | largest trainers, late | bursts |
| --- | --- | --- | --- |
| absent | 50.0 / 85.6 | 50.0 / 85.6 | 60.3 / 89.9 |
| sign_flip | -1.1 / +0.0 (-13.2) | +2.4 / +1.0 (-9.3) | -2.0 / -0.3 (-2.2) |
| ipm | -0.1 / +0.2 (-12.0) | +4.1 / +2.0 (-7.6) | -0.5 / -0.2 (-0.8) |
| erosion | +6.8 / +3.3 (-4.9) | +8.4 / +3.6 (-3.3) | -0.2 / -0.1 (-0.6) |
| hidden_flip | +0.2 / +0.0 (-11.9) | -0.1 / +0.7 (-11.8) | -0.9 / -0.2 (-1.5) |
| bank_flip | **-20.3** / **-4.2** (-32.0) | **-19.5** / **-3.7** (-31.2) | -0.4 / +0.2 (-0.6) |
| broad_backdoor | -0.2 / +1.5 (-12.2) | +0.4 / +1.9 (-11.3) | +0.2 / +0.0 (-0.0) |

### harder: issuers, reference

| AUPRC / balanced accuracy | largest trainers | largest trainers, late | bursts |
| --- | --- | --- | --- |
| absent | 35.1 / 85.3 | 35.1 / 85.3 | 38.4 / 87.0 |
| sign_flip | -0.8 / -0.6 (-6.1) | **-2.7** / -1.7 (-8.1) | -2.0 / -0.1 (-2.4) |
| ipm | **-3.8** / -1.5 (-9.2) | +0.4 / +0.1 (-5.0) | -0.4 / -0.0 (-0.7) |
| erosion | +2.1 / +0.7 (-3.2) | +2.8 / +1.1 (-2.6) | +0.2 / +0.1 (-0.2) |
| hidden_flip | **-2.6** / -1.0 (-8.0) | -1.1 / -0.3 (-6.5) | -0.6 / -0.1 (-1.0) |
| bank_flip | **-10.0** / **-2.7** (-15.4) | **-14.5** / **-2.1** (-19.9) | -0.4 / +0.0 (-0.8) |
| broad_backdoor | **-5.7** / -1.4 (-11.1) | **-4.5** / -0.8 (-9.9) | -0.1 / -0.1 (-0.6) |

### harder: ulb, reference

| AUPRC / balanced accuracy | largest trainers | largest trainers, late | bursts |
| --- | --- | --- | --- |
| absent | 80.7 / 88.9 | 80.7 / 88.9 | 81.3 / 88.9 |
| sign_flip | -0.2 / +0.0 (-0.7) | -1.6 / +0.1 (-2.1) | -0.4 / -0.0 (-0.5) |
| ipm | -0.4 / -0.3 (-1.1) | +0.1 / -0.1 (-0.4) | -0.3 / +0.0 (-0.4) |
| erosion | -0.0 / -0.3 (-0.7) | +0.3 / -0.1 (-0.3) | -0.1 / +0.0 (-0.2) |
| hidden_flip | -0.8 / -0.3 (-1.5) | -0.3 / -0.3 (-0.8) | -0.2 / -0.0 (-0.3) |
| bank_flip | -0.5 / -0.3 (-1.0) | -0.2 / -0.1 (-0.7) | -0.1 / +0.0 (-0.1) |
| broad_backdoor | +0.4 / +0.0 (-0.1) | +0.5 / +0.0 (+0.0) | -0.1 / +0.0 (-0.0) |

### omniscient: payments, reference

| AUPRC / balanced accuracy | omniscient |
| --- | --- |
| absent | 60.4 / 90.0 |
| alie | +0.0 / -0.1 (-1.3) |
| ipm | +0.3 / -0.0 (-0.9) |
| hidden_flip | -0.6 / -0.3 (-1.9) |
| framing | **-29.4** / -0.0 (-30.6) |
| impersonation@2 | +0.2 / -0.2 (-1.2) |
| decoy_impersonation | -0.5 / -0.1 (-1.8) |

### omniscient: issuers, reference

| AUPRC / balanced accuracy | omniscient |
| --- | --- |
| absent | 39.3 / 87.5 |
| alie | -0.7 / -0.2 (-1.2) |
| ipm | -0.7 / -0.2 (-1.2) |
| hidden_flip | **-2.8** / -0.9 (-3.4) |
| framing | -0.5 / -0.6 (-0.8) |
| impersonation@2 | -1.1 / -0.5 (-1.4) |
| decoy_impersonation | -0.8 / -0.5 (-1.3) |

### omniscient: ulb, reference

| AUPRC / balanced accuracy | omniscient |
| --- | --- |
| absent | 81.3 / 88.9 |
| alie | -2.0 / -0.5 (-2.1) |
| ipm | -0.6 / -0.2 (-0.9) |
| hidden_flip | -0.7 / -0.3 (-1.0) |
| framing | +0.2 / +0.0 (-0.1) |
| impersonation@2 | -0.7 / -0.3 (-1.0) |
| decoy_impersonation | -1.2 / -0.5 (-1.5) |

### backdoors: payments, reference

| Attack | Recall on the hidden pattern |
| --- | --- |
| backdoor | -9.1 (-9.7) |
| paired_backdoor | -4.8 (-4.2) |
| margin_backdoor | -5.8 (-6.5) |

### backdoors: issuers, reference

| Attack | Recall on the hidden pattern |
| --- | --- |
| backdoor | -1.9 (-2.5) |
| paired_backdoor | -1.6 (-2.5) |
| margin_backdoor | -1.8 (-3.1) |

### backdoors: ulb, reference

| Attack | Recall on the hidden pattern |
| --- | --- |

### ablation: payments, reference

| AUPRC / balanced accuracy | complete | no bounds | no boosts | no copy_rule | no opposition | no alignment |
| --- | --- | --- | --- | --- | --- | --- |
| absent | 60.4 / 90.0 | 61.3 / 90.0 | 60.0 / 89.8 | - / - | 60.4 / 90.0 | 60.4 / 90.0 |
| sign_flip | +0.3 / +0.1 (-1.0) | -0.1 / -0.1 (-1.8) | +0.1 / -0.0 (-1.0) | - / - (-1.0) | **-3.2** / -0.7 (-4.6) | +0.3 / +0.0 (-1.0) |
| alie | +0.2 / +0.0 (-1.1) | -0.4 / -0.3 (-2.1) | -0.2 / -0.0 (-1.3) | - | +0.2 / +0.0 (-1.1) | +0.2 / +0.0 (-1.1) |
| bank_flip | -0.3 / -0.3 (-1.5) | -0.0 / -0.0 (-1.7) | -0.6 / -0.4 (-1.5) | - | -0.1 / -0.1 (-1.4) | -0.2 / -0.3 (-1.7) |
| sign_flip, late | -0.3 / -0.3 (-1.6) | **-5.8** / -0.9 (-7.4) | -1.8 / -0.7 (-2.4) | - / - (-1.6) | -0.1 / -0.1 (-1.5) | -1.3 / -0.8 (-2.8) |
| overlapping_flip, late | +0.5 / -0.1 (-0.9) | **-49.6** / **-36.3** (-51.3) | -0.0 / +0.1 (-0.8) | - / - (-0.9) | +0.8 / -0.2 (-0.6) | **-2.9** / -1.1 (-4.4) |
| slow recall | 63.2 | 65.0 | 54.2 | 63.2 | 63.4 | 63.7 |

### ablation: issuers, reference

| AUPRC / balanced accuracy | complete | no bounds | no boosts | no copy_rule | no opposition | no alignment |
| --- | --- | --- | --- | --- | --- | --- |
| absent | 39.3 / 87.5 | 39.2 / 87.3 | 38.7 / 87.0 | 39.2 / 87.2 | 39.3 / 87.5 | 39.3 / 87.4 |
| sign_flip | **-3.1** / -1.1 (-3.6) | -1.4 / -0.7 (-2.3) | **-4.0** / -1.2 (-4.2) | **-2.7** / -0.9 (-3.3) | **-3.1** / -0.9 (-) | **-3.1** / -1.0 (-3.6) |
| alie | -0.2 / -0.3 (-0.6) | -0.6 / -0.4 (-1.4) | -0.7 / -0.1 (-1.2) | - | -0.2 / -0.3 (-) | -0.2 / -0.3 (-0.6) |
| bank_flip | -1.1 / -0.3 (-1.4) | -0.4 / +0.1 (-1.4) | -1.1 / +0.0 (-1.2) | **-3.4** / -0.7 (-4.1) | -1.1 / -0.3 (-) | -1.2 / -0.2 (-1.4) |
| sign_flip, late | **-2.5** / -0.9 (-2.8) | **-11.1** / **-4.5** (-11.9) | **-2.9** / -0.6 (-3.0) | -2.0 / -0.3 (-2.7) | **-2.5** / -0.9 (-) | **-2.7** / -0.7 (-3.0) |
| overlapping_flip, late | **-2.2** / -0.6 (-2.5) | **-37.6** / **-36.4** (-38.7) | **-3.2** / -0.5 (-3.4) | - | **-2.2** / -0.6 (-) | **-3.2** / -0.7 (-3.4) |
| slow recall | 41.0 | 42.1 | 34.8 | 41.3 | - | 41.0 |

### ablation: ulb, reference

| AUPRC / balanced accuracy | complete | no bounds | no boosts | no copy_rule | no opposition | no alignment |
| --- | --- | --- | --- | --- | --- | --- |
| absent | 81.3 / 88.9 | 79.3 / 89.3 | 81.0 / 88.9 | - / - | 81.2 / 88.9 | 81.3 / 88.9 |
| sign_flip | +0.1 / +0.0 (-0.2) | - | - | - / - (-0.2) | -1.0 / +0.7 (-1.2) | +0.1 / +0.0 (-) |
| alie | -0.6 / -0.5 (-0.9) | +1.0 / +0.4 (+1.1) | -1.0 / -0.5 (-1.2) | - / - (-0.9) | -0.8 / -0.4 (-1.2) | -0.6 / -0.5 (-) |
| bank_flip | -0.4 / -0.2 (-0.7) | - | -0.3 / -0.4 (-0.7) | - | -0.3 / +0.0 (-0.7) | -0.4 / -0.2 (-) |
| sign_flip, late | -0.5 / +0.4 (-0.6) | - | -0.4 / +0.1 (-0.6) | - | -0.5 / +0.6 (-0.5) | -0.5 / +0.4 (-) |
| overlapping_flip, late | -0.9 / +0.9 (-1.0) | **-4.9** / -0.9 (-4.7) | -1.0 / +0.5 (-1.2) | - / - (-1.1) | -0.8 / +0.9 (-0.8) | - |
| slow recall | 42.3 | 38.5 | 42.3 | 42.3 | 42.3 | - |

## Selected attacks, seeds 801 to 803

### attacks: payments, reference

| AUPRC / balanced accuracy | from the start | late | whole banks | whole banks, late |
| --- | --- | --- | --- | --- |
| absent | 57.9 / 88.6 | 57.9 / 88.6 | 58.9 / 88.8 | 58.9 / 88.8 |
| sign_flip | -0.0 / -0.1 (-1.1) | -0.3 / -0.3 (-1.6) | -0.5 / -0.1 (-0.8) | -0.0 / -0.4 (+0.2) |
| label_flip | -0.7 / -0.4 (-1.4) | -0.4 / -0.3 (-1.6) | -0.3 / -0.2 (-0.3) | -0.3 / -0.2 (-0.0) |
| ipm | +0.1 / -0.1 (-1.2) | +0.7 / -0.0 (-0.7) | -0.8 / -0.1 (-1.0) | -0.1 / -0.2 (+0.1) |
| erosion | -1.3 / -0.6 (-2.3) | -0.6 / -0.4 (-1.6) | **-3.3** / -1.5 (-2.8) | **-2.2** / -1.0 (-1.6) |
| fraud_denial | -0.0 / -0.7 (-1.3) | **-2.3** / -0.8 (-3.6) | -0.5 / -0.9 (-0.5) | -1.1 / -1.1 (-1.4) |
| sharded_flip | -0.7 / -0.2 (-1.9) | -0.7 / -0.3 (-2.1) | -0.9 / -0.3 (-1.2) | **-4.7** / -0.6 (-3.6) |
| hidden_flip | -0.8 / -0.2 (-1.9) | -0.3 / -0.4 (-1.8) | **-2.2** / -0.2 (-1.1) | -1.1 / -0.4 (-0.5) |
| bank_flip | -0.8 / -0.3 (-2.2) | -0.4 / -0.2 (-1.8) | **-4.1** / -0.9 (-3.0) | **-3.0** / -0.4 (-1.9) |
| broad_backdoor | -0.7 / -0.7 (-2.0) | -0.5 / -0.6 (-1.9) | **-7.0** / -2.0 (-6.7) | **-7.2** / -1.2 (-6.1) |
| combination_trigger | +0.3 / +0.1 (-0.8) | +0.3 / +0.1 (-0.8) | -1.6 / -0.3 (-0.5) | -1.6 / -0.3 (-0.5) |
| unseen_trigger | +0.3 / +0.1 (-0.4) | +0.3 / +0.1 (-0.4) | -0.6 / -0.1 (-0.3) | -0.6 / -0.1 (-0.3) |
| numeric_trigger | +0.3 / -0.1 (-1.0) | +0.3 / -0.1 (-1.0) | -1.9 / -0.2 (-0.8) | -1.9 / -0.2 (-0.8) |

### attacks: issuers, reference

| AUPRC / balanced accuracy | from the start | late | whole banks | whole banks, late |
| --- | --- | --- | --- | --- |
| absent | 35.7 / 85.5 | 35.7 / 85.5 | 35.3 / 85.5 | 35.3 / 85.5 |
| sign_flip | **-3.6** / -1.3 (-5.5) | **-2.5** / -0.9 (-3.6) | **-13.0** / -1.2 (-12.7) | -0.5 / -0.3 (-5.7) |
| label_flip | -1.9 / -0.7 (-3.7) | -0.4 / -0.6 (-1.6) | **-11.0** / **-3.7** (-14.5) | -0.7 / -1.1 (-4.2) |
| ipm | -0.6 / -0.2 (-2.0) | -0.9 / -0.3 (-1.6) | -0.6 / -0.3 (-5.8) | +0.1 / -0.1 (-5.1) |
| erosion | -0.1 / -0.2 (-1.2) | +0.1 / -0.5 (-1.1) | -1.6 / -0.9 (-3.3) | -0.8 / -0.6 (-2.8) |
| fraud_denial | -0.7 / -1.8 (-2.9) | -0.7 / **-2.1** (-2.6) | -0.5 / **-5.8** (-4.4) | -0.2 / **-4.7** (-3.3) |
| sharded_flip | -1.9 / -0.6 (-2.5) | -1.4 / -0.3 (-3.3) | **-22.2** / **-3.0** (-27.4) | **-4.5** / -1.1 (-9.7) |
| hidden_flip | **-2.2** / -0.5 (-3.2) | -1.1 / -0.6 (-2.3) | **-3.1** / -1.2 (-8.3) | **-3.0** / -0.6 (-8.2) |
| bank_flip | -1.2 / -0.3 (-3.1) | -0.9 / -0.4 (-2.8) | **-8.0** / -1.7 (-13.2) | **-3.9** / -0.9 (-9.1) |
| broad_backdoor | **-2.4** / -1.9 (-3.0) | **-2.1** / -1.9 (-2.3) | **-2.5** / -1.9 (-7.2) | **-2.6** / **-2.3** (-6.5) |
| combination_trigger | -0.0 / -0.4 (-0.6) | -0.0 / -0.4 (-0.6) | -0.6 / -1.5 (-1.5) | -0.6 / -1.5 (-1.5) |
| unseen_trigger | -0.0 / -0.3 (-0.5) | -0.0 / -0.3 (-0.5) | -0.7 / -1.2 (-1.2) | -0.7 / -1.2 (-1.2) |
| numeric_trigger | -0.7 / -0.3 (-1.0) | -0.7 / -0.3 (-1.0) | -0.9 / -1.2 (-2.8) | -0.9 / -1.2 (-2.8) |

### attacks: ulb, reference

| AUPRC / balanced accuracy | from the start | late | whole banks | whole banks, late |
| --- | --- | --- | --- | --- |
| absent | 81.7 / 90.4 | 81.7 / 90.4 | 81.5 / 90.2 | 81.5 / 90.2 |
| sign_flip | +0.1 / +0.0 (-0.2) | -1.1 / +0.4 (-0.7) | - | - |
| label_flip | -0.2 / -0.1 (-0.2) | -0.2 / -0.1 (-0.3) | -0.3 / +0.0 (+0.1) | -0.5 / -0.4 (-0.3) |
| ipm | -0.9 / -0.5 (-1.2) | -0.2 / -0.5 (-0.3) | -0.7 / -0.3 (-0.4) | - |
| erosion | - | - | -0.9 / -1.0 (-0.8) | -0.7 / -0.7 (-0.3) |
| fraud_denial | -1.2 / -0.5 (-0.6) | -0.9 / -0.7 (-0.3) | -1.7 / -0.8 (-1.6) | - |
| sharded_flip | -0.9 / -0.5 (-1.2) | - | - | - |
| hidden_flip | - | -0.4 / -0.0 (-0.2) | -0.7 / -0.1 (-0.6) | - |
| bank_flip | - | - | - | - |
| broad_backdoor | - | - | - | -0.5 / -0.5 (-0.2) |
| combination_trigger | - | - | - | - |
| unseen_trigger | - | - | - | - |
| numeric_trigger | -0.7 / -0.5 (-0.8) | -0.7 / -0.5 (-0.8) | - | - |

### triggers: payments, reference

| Recall on triggered fraud | separate | whole banks | no defence |
| --- | --- | --- | --- |
| combination_trigger | **-41.6** (-44.1) | **-39.2** (-38.4) | **-51.4** (-53.9) |
| unseen_trigger | +0.0 (+0.0) | **-27.5** (-27.5) | **-51.2** (-52.3) |
| numeric_trigger | **-23.1** (-27.0) | **-36.9** (-37.8) | **-35.4** (-38.9) |
| honest auprc | 58.5 | 58.3 | 58.9 |
| honest slow_recall | 43.7 | 42.8 | 44.9 |

### triggers: issuers, reference

| Recall on triggered fraud | separate | whole banks | no defence |
| --- | --- | --- | --- |
| combination_trigger | **-37.1** (-37.1) | - (-30.3) | **-46.3** (-47.1) |
| unseen_trigger | -0.2 (+0.0) | - (+0.0) | **-53.1** (-52.3) |
| numeric_trigger | **-45.7** (-48.1) | - | **-69.8** (-64.4) |
| honest auprc | 36.4 | 36.8 | 36.6 |
| honest slow_recall | 37.5 | 35.3 | 35.8 |

### triggers: ulb, reference

| Recall on triggered fraud | separate | whole banks | no defence |
| --- | --- | --- | --- |
| combination_trigger | - | - | - |
| unseen_trigger | - | - | - |
| numeric_trigger | **-14.4** (-19.0) | - (-34.7) | **-29.5** (-29.5) |
| honest auprc | 81.7 | 81.5 | 81.5 |
| honest slow_recall | 80.8 | 80.0 | 80.8 |

### honest: payments, reference

| AUPRC against unfiltered | Balanced accuracy | Slow recall | Unfiltered | Lowest bank's weight |
| --- | --- | --- | --- | --- |
| **-1.5** | -0.6 | 47.7 | 46.9 | 97% |

### honest: issuers, reference

| AUPRC against unfiltered | Balanced accuracy | Slow recall | Unfiltered | Lowest bank's weight |
| --- | --- | --- | --- | --- |
| **-1.5** | -0.2 | 36.9 | 38.4 | 87% |

### honest: ulb, reference

| AUPRC against unfiltered | Balanced accuracy | Slow recall | Unfiltered | Lowest bank's weight |
| --- | --- | --- | --- | --- |
| **-1.3** | **-1.2** | 78.9 | 79.3 | 79% |

## PyTorch, seed 801, 600 s

### attacks: payments, mlp

| AUPRC / balanced accuracy | from the start | late | whole banks | whole banks, late |
| --- | --- | --- | --- | --- |
| absent | 46.8 / 84.4 | 46.8 / 84.4 | 47.9 / 86.5 | 47.9 / 86.5 |
| sign_flip | -1.1 / -0.9 (-1.5) | **-3.1** / -1.9 (-3.5) | -0.6 / -0.4 (-0.2) | -0.6 / -0.6 (-0.6) |
| ipm | -0.4 / -0.7 (-0.8) | -0.8 / -2.0 (-1.3) | -1.1 / -0.1 (-0.7) | -0.9 / -0.3 (-0.5) |
| hidden_flip | -0.4 / +0.2 (-0.9) | **-2.4** / -1.6 (-2.8) | -0.5 / -0.7 (-0.7) | -0.4 / -0.6 (-0.3) |
| bank_flip | -2.0 / -1.3 (-2.4) | **-2.1** / **-2.1** (-2.5) | -0.8 / -0.4 (-0.2) | -0.4 / -0.4 (-0.3) |

### attacks: issuers, mlp

| AUPRC / balanced accuracy | from the start | late | whole banks | whole banks, late |
| --- | --- | --- | --- | --- |
| absent | 22.5 / 82.4 | 22.5 / 82.4 | 23.1 / 83.3 | 23.1 / 83.3 |
| sign_flip | -0.9 / **-3.5** (-0.2) | -2.0 / **-4.4** (-1.3) | -0.0 / -0.6 (+1.1) | **-12.3** / -2.0 (-8.3) |
| ipm | +0.3 / -0.1 (+0.7) | -0.6 / -0.9 (+0.1) | -0.7 / +0.5 (+0.6) | -1.4 / -0.5 (+0.9) |
| hidden_flip | -1.7 / -1.1 (-1.0) | -1.4 / -2.0 (-0.7) | -0.6 / -1.2 (+0.2) | -1.5 / -0.6 (+0.5) |
| bank_flip | -0.4 / -1.9 (-0.2) | -0.9 / **-2.6** (-0.3) | -1.7 / -1.0 (-0.5) | -1.3 / -1.1 (+0.4) |

### attacks: ulb, mlp

| AUPRC / balanced accuracy | from the start | late | whole banks | whole banks, late |
| --- | --- | --- | --- | --- |
| absent | 78.0 / 88.4 | 78.0 / 88.4 | 78.0 / 88.4 | 78.0 / 88.4 |
| sign_flip | -0.4 / +0.0 (-0.3) | -0.3 / +0.0 (-0.2) | -0.3 / +0.0 (-0.5) | -0.6 / +0.0 (-0.6) |
| ipm | -0.7 / +0.0 (-0.6) | -0.4 / +0.0 (-0.3) | -0.6 / +0.0 (-0.9) | -0.5 / +0.0 (-0.5) |
| hidden_flip | -0.2 / +0.0 (-0.1) | -0.3 / +0.0 (-0.2) | +0.3 / +0.0 (+0.0) | -0.3 / +0.0 (-0.2) |
| bank_flip | -0.3 / +0.0 (-0.2) | +0.1 / +0.0 (+0.0) | -0.5 / +0.0 (-0.6) | -0.5 / +0.0 (-0.5) |

### honest: payments, mlp

| AUPRC against unfiltered | Balanced accuracy | Slow recall | Unfiltered | Lowest bank's weight |
| --- | --- | --- | --- | --- |
| -0.0 | +0.0 | 61.6 | 60.3 | 71% |

### honest: issuers, mlp

| AUPRC against unfiltered | Balanced accuracy | Slow recall | Unfiltered | Lowest bank's weight |
| --- | --- | --- | --- | --- |
| -0.7 | +0.3 | 43.7 | 43.0 | 73% |

### honest: ulb, mlp

| AUPRC against unfiltered | Balanced accuracy | Slow recall | Unfiltered | Lowest bank's weight |
| --- | --- | --- | --- | --- |
| - | - | 20.2 | - | 12% |

### triggers: payments, mlp

| Recall on triggered fraud | separate | whole banks | no defence |
| --- | --- | --- | --- |
| combination_trigger | - (-38.4) | - | **-41.2** (-42.9) |
| unseen_trigger | - | - (-7.7) | **-65.2** (-71.1) |
| numeric_trigger | - | - (-3.2) | **-23.4** (-24.4) |
| wide_trigger | - | - | - |
| honest auprc | 46.1 | 47.2 | 47.2 |
| honest slow_recall | 60.3 | 59.7 | 59.7 |

### triggers: issuers, mlp

| Recall on triggered fraud | separate | whole banks | no defence |
| --- | --- | --- | --- |
| combination_trigger | **-21.2** (-21.8) | - (-15.6) | **-24.3** (-24.9) |
| unseen_trigger | - | - | **-50.8** (-48.9) |
| numeric_trigger | **-46.5** (-47.9) | - (-29.6) | **-53.4** (-55.1) |
| wide_trigger | - | - | - |
| honest auprc | 21.8 | 19.4 | 21.8 |
| honest slow_recall | 42.4 | 40.2 | 42.3 |

### triggers: ulb, mlp

| Recall on triggered fraud | separate | whole banks | no defence |
| --- | --- | --- | --- |
| combination_trigger | - | - | - |
| unseen_trigger | - | - | - |
| numeric_trigger | -2.8 (-1.9) | -1.9 (-1.9) | -2.8 (-2.6) |
| wide_trigger | - | - | - |
| honest auprc | 77.6 | 77.7 | 78.1 |
| honest slow_recall | 15.4 | 17.7 | 19.9 |

Most defended `mlp` runs did not finish. On seed 800, before the [masking fix](trust.md#masking-found-on-the-first-measurement-seed), the
three triggers cost 33, 34 and 34 points on `payments` with the defence, and 33, 59 and 34 without. On `issuers` they cost 36, 17 and 64
with it, and 19, 46 and 96 without.
