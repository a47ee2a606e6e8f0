# Four ordinary loops were refused as having a table

**Found by** an independent tester of the clients (a model), against a real store. Release 0.8.0 trained the first two.

| Symptom: `submit()` raised for | Cause | Fix | Test |
|---|---|---|---|
| A factor or token for each of 80 numbers, most of which are zero, as in an FT-Transformer; 30 numbers that `forward` bins into an `Embedding` | A record could read only four rows for each integer input | Each number may read one more. Nearly all rows of an embedding still count as a mean | `test_each_number_may_read_a_row_but_no_record_the_whole_embedding` |
| A running mean in a frozen parameter | Any change without a gradient was refused | A frozen vector of under 512 entries passes, as a buffer does | `test_running_statistic_in_a_frozen_parameter_is_no_table` |
| A balanced sampler whose first batch of 32 had 22 frauds, and every later submit | Two thirds of class 1 counted as proof | The excess must be four standard deviations, while records have repeated little | `test_first_batch_of_a_balanced_sampler_may_have_more_frauds_by_chance` |

**Cost.** A mean over a hand-written vector passes if the record has as many numbers as that has entries. A factor of a rarely nonzero number needs support, like a one-hot column.
