# One recurring payment made the trainer refuse a balanced loop

**Found by** an independent tester of the SDK's fixes (a model), on real processes.

**Symptom.** In one pass over undersampled data, 2% of the legitimate records were equal. Five of five submits raised, since label 0 seemed to be the rare class. Release 0.8.0 trained.

**Cause.** Ten repeats of label 0 sufficed, and one record could supply them all.

**Fix.** Ten distinct records of label 0 must repeat. A class with fewer records than that is still refused by its share of the distinct records.

**Rejected.** Requiring a large share of the class would accept the first updates of a loop that oversamples frauds as class 0: after 1,280 draws from 20,000, only 3% have repeated.

**Open.** A balanced loop with ten different recurring legitimate records still needs `augment_batch`.

**Test.** `test_few_recurring_legitimate_records_do_not_make_their_class_rare`.

**Same mistake.** A tester of the clients (a model) noticed by reading that two equally large classes can differ twofold by chance while few records have repeated, after which the refusal lasts. The excess must now also be
four standard deviations. `test_chance_repeats_of_two_equally_large_classes_are_accepted` shows it.
