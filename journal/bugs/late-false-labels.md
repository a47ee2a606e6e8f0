# False labels that start after the first rounds keep their weight (open)

**Found by** the project's simulations of the rule.

**Symptom.** Whole banks, or the largest trainers, that flip their labels from a tenth of the run cost up to 18 points of AUPRC. Under
rule version 6, whose more eager alignment score [suspended honest trainers](honest-trainers-suspended.md), the same two runs lost 11.
Most of the loss is on the attackers' own banks' records. `broad_backdoor`, `fraud_denial` and `hidden_flip` pass for the same reason,
and cost up to 12 points. Hiding one pattern that few trainers hold costs its recall.

**Cause.** These attackers descend a loss, so their response is an honest one. After the first rounds honest updates no longer agree,
so opposition is no evidence. On features that only their banks have, nobody pushes back, and the update looks like that of an honest
bank with a new fraud pattern.

**Failed attempts.** Three forms of opposition after the first two rounds gave equal results on `issuers` and `profiles`: none, the
shortfall from the typical agreement, and that only against the parent's delta. The attackers kept over 90% of their weight.
[Earlier attempts](../trust.md#tried-and-dropped) that caught them also took most of an honest bank's weight.

**Test.** `tests/testbed/test_open_attacks.py`, which is expected to fail.
