# The trigger probe passed an invalid category to the model

- **Found by** an independent tester of the clients (a model). A model that embeds `month - 1` received month 0, which ended the trainer.
- **Cause.** The indices of the most changed embedding rows were tried in every categorical column up to its maximum, but with no lower bound.
- **Fix.** They stay within the column's range. A `uint32` column holds hashes, so its range starts at 0.
- **Failed attempt.** The observed minimum for every type: the reference model's defence then missed an unseen trigger, and its recall fell from 66 to 1.
- **Cost.** In a signed column of hashes, the probe misses a trigger below the holdout's lowest value.
- **Test.** `test_probe_tries_no_category_outside_the_range_of_its_column`.
