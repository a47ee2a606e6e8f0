# A Flower client's table between two vectors passed for a kernel

**Found by** an independent tester of the SDK's fixes (a model), on real processes.

**Symptom.** With the arrays of a factorization model, of shapes (2000,), (2000, 4) and (4,), every row of the table was sent. The 20 most changed were the 20 merchants with one fraud.

**Cause.** Any matrix between vectors of its two sizes counted as a Keras kernel.

**Fix.** The vectors before it must follow a kernel with that many outputs. There may be several, as with batch normalization.

**Open.** A table whose neighbours have exactly those shapes still passes, since a client shows only shapes.

**Cost.** A tall first kernel after a normalization layer needs `supported_rows`.

**Test.** `test_matrix_between_two_vectors_is_a_table_without_a_previous_kernel`.
