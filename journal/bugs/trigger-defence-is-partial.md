# The trigger defence often undoes only a part of a backdoor (open)

**Found by** the project's own repetition of a test on other batch seeds.

**Symptom.** Under `unseen_trigger`, recall on triggered fraud falls from 70 to 1 without the defence. With it, seven batch seeds end at
36, 48, 75, 96, 61, 61 and 64. The target is a loss of at most 10, and the test ran one seed that met it.

**Cause.** A trainer trains against a trigger only if its loss exceeds the allowance for honest training by 0.3. Most trainers find the
true values, but measure an excess of 0.1 to 0.2. Their reference then advances and absorbs the backdoor. Triggers of over three values,
or from the start of training, are not found at all.

**Failed attempts.** Mean and lowest recall of those seeds, against 63 and 36:

| Change | Recall |
|---|---|
| Always keep the newest trigger | 57, 41 |
| Also accept any positive loss while a trigger is active | 53, 19 |
| The same with the three strongest and the three newest | 46, 19 |
| Write each value of a trigger with probability 0.75 | 53, 23 |
| The same, and keep the newest | 61, 39 |
| Add up the losses of consecutive probes | 50, 32 |
| The same, and keep the newest | 56, 27 |

**Tests.** In `tests/testbed/test_simulator.py`, `test_trainers_undo_a_trigger_backdoor_that_the_rule_lets_through` now applies its
limit to eight seeds, and is expected to fail. `test_trainers_weaken_a_trigger_backdoor_that_the_rule_lets_through` checks what holds.
