# A mean hid a hand-written or parametrized table

**Found by** an independent tester of the clients (a model), on real processes.

**Symptom.** With `table.mean(0)` for unknown merchants, or `spectral_norm(nn.Embedding(...))`, all 2,000 rows reached the head. The 20 most changed were the merchants with one fraud.

**Cause.** A dense gradient counted as proof of a dense layer. A parametrized layer keeps its weight in a submodule, which was not taken for an `Embedding`.

**Fix.** That weight is a table. So is a tall parameter of which single records have 99% of the squared gradient in as many rows as they can look up, if the largest row differs between records. An unscaled input of a dense layer always has the same row.
The existing check of dense reads then refuses the module.

**Cost.** 16 passes of one record for each tall hand-written parameter, once.

**Tests.** `test_whole_read_of_a_hand_written_or_parametrized_table_is_refused` and `test_tall_hand_written_kernel_with_an_unscaled_input_is_no_table`.
