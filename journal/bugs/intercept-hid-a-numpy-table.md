# An intercept hid a numpy table

**Found by** an independent tester of the clients (a model), against a real store.

**Symptom.** With the intercept in `weights[0]`, all 2,000 rows were sent, and the 20 largest were the merchants with one fraud.

**Cause.** The probe compared NaN in two sets of rows, and the first set reached every score.

**Fix.** It compares every pair of eight sets. That takes six more small score calls for each long tensor, once.

**Test.** `test_numpy_table_is_found_although_every_record_reads_some_rows`.
