# Attackers outvote one bank about its own records (open)

**Found by** [a model's search for attacks](../independent-search.md#1-outvoting-one-bank-on-its-own-records).

**Symptom.** `false_positives` teaches that one bank's legitimate records are fraud. On `payments` that costs up to 36 points of pooled
AUPRC under rule versions 6 and 7. The other banks' records are hardly affected.

**Cause.** Only that bank's trainers can contradict a claim about the embedding rows that identify it, and they are fewer than f. The
attackers descend a loss, so they respond like honest trainers.

**Failed attempts,** besides those of the search. AUPRC on `payments` with 100 trainers, seed 1:

| Rule | Attackers absent | Attacked |
|---|---|---|
| Version 6 | 57.9 | 21.9 |
| With the response test, and less weight for similar groups | 58.0 | 21.8 |
| Also limit each row of a lookup table to the largest change that over f updates support | 51.9 | 38.1 |

That bound stops rare rows from learning, and still passes whatever the attackers and the bank's own trainers both change. Not tried:
all trainers could train against the categories that only other banks use.

**Test.** `tests/testbed/test_open_attacks.py`, which is expected to fail.
