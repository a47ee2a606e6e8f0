# Flower filtered one table with another's support

**Found by** an independent tester of the SDK's fixes (a model), on real processes.

**Symptom.** With two embeddings of one shape and a `fit` that bounds its update, 10 of 10 merchants with one fraud were sent, and 0 of 20 with 20 frauds.

**Cause.** An array whose values equalled no parameter's was matched to the first table of its shape.

**Fix.** Each array keeps its candidate parameters, which equal values narrow down at the start and after each `fit`. The order of `state_dict` decides next, and then which table has had a
gradient. An array that stays ambiguous raises `InputError`.

**Same mistake.** One entry of `supported_rows` turned off the error for every embedding of an unknown module. It is now raised for each array.

**Tests.** `test_flower_tables_of_equal_shape_have_their_own_support` and `test_supported_rows_of_one_array_do_not_cover_another_unknown_table`.
