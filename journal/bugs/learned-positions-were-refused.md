# Learned positions counted as a small table

**Found by** an independent tester of the SDK (a model), who ran ordinary loops before and after [the wider recognition of tables](unrecognized-tables.md).

**Symptom.** `submit()` refused a transformer with a hand-written parameter of positions and padded sequences.

**Cause.** The test for small tables gives 16 records the integer inputs of the first. Those were lengths, so few positions were read.

**Fix.** That test applies only if each of the 16 records reads at most four rows.

**Open.** Positions of which a whole batch reads under half still count as a table, as before that test existed, and need `mark_public`. The test's short sequences are an expected failure.

**Tests.** `test_learned_positions_of_padded_sequences_are_no_table`.
