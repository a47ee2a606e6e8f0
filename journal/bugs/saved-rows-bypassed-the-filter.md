# Saved rows bypassed the filter for a whole process

**Found by** an independent tester of the SDK's fixes (a model), on real processes.

**Symptom.** After a restart that added the row filter, all 2,000 rows changed, and the 20 largest were single frauds that only the new process had seen. Release 0.8.0 did not do that.

**Cause.** The saved file said that it was filtered whether or not a filter had applied. The next process exempted the saved positions, with whatever work it added to them.

**Fix.** The file has a hash of the names of the filtered tensors, and their work is dropped if the next process filters others. `SavedRows` subtracts the saved values before the filter and adds them
afterwards. It follows them through each update, decay and discard. Rows that a loop names with `set_supported_rows` need no exemption, so they have none.

**Cost.** Any change of `mark_public` drops the saved work of all guarded tensors once. The names themselves do not fit in the header's 255 bytes.

**Tests.** `test_new_work_in_a_saved_row_needs_its_own_support`, `test_work_that_was_saved_without_a_filter_has_no_row` and `test_supported_rows_apply_to_the_saved_work_of_a_numpy_loop`.
