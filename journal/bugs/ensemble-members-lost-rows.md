# Only one member of an ensemble sent its table's rows

**Found by** an independent tester of the clients (a model), against a real store.

**Symptom.** Three members that each scored the batch sent 1, 1 and 10 of 10 supported rows, without a warning. With `augment_batch`, every submit raised.

**Cause.** A fraud was known after one member's call, and only the first backward hook received the announced labels.

**Fix.** A fraud is new for each module. A further module receives the labels if its inputs are exactly the announced ones.

**Open.** The legitimate records come from one member's call, so the others lack the frequent categories with under five frauds.

**Test.** `test_each_member_of_an_ensemble_has_the_supported_rows`, whose case of a frequent row is expected to fail.
