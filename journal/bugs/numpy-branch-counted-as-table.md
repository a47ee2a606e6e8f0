# Dense numpy weights behind a branch counted as a table

**Found by** an independent tester of the SDK (a model), who ran ordinary loops before and after [the wider recognition of tables](unrecognized-tables.md).

**Symptom.** `submit()` refused a model that selects one of two dense scores with `np.where`.

**Cause.** The probe assumed that NaN in a dense tensor reaches all scores or none.

**Fix.** It writes NaN into two disjoint sets of rows. A tensor is a table if each reaches a record that the other does not. The records of a branch are equal, and those of positions are nested.

**Tests.** `test_dense_numpy_weights_that_only_some_records_read_are_no_table`.
