# Single versions fell during an upgrade (not reproduced)

**Found by** the project's [upgrade benchmark](../step-size.md#small-consortia), from release 0.5.0 to 0.6.0.

**Symptom.** While the trainers still ran 0.5.0, single versions were 12 to 15 points of AUPRC below their neighbours.

**Likely cause.** Trainers of 0.5.0 use no lookahead, so the rule does not average the versions for them. Trainers of 0.6.0 do.

**Attempt.** `python -m benchmarks.upgrade --seed 43 --initial-seconds 90 --phase-seconds 60` from 0.6.0, on one of the two failing seeds and a loaded
machine. From the first replica's upgrade until after the trainers', every sampled version had an AUPRC between 55.2 and 56.9, against 55.5 before. An upgrade straight from 0.5.0
was not measured again, and nothing was changed.
