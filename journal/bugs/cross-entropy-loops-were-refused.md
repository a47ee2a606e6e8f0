# Ordinary cross-entropy loops were refused

**Found by** an independent tester of the SDK's fixes (a model), on real processes.

**Symptom.** Every submit raised after one attribution pass, with two class probabilities, with `-log(p + 1e-7)`, and with batches that have both classes equally often. Release 0.8.0 accepted all four.

**Cause.** Each backward pass counted as training. The verification had no form for two probabilities, and no tolerance for an epsilon. Class 1 had to be under 40% of the distinct records, which a
balanced loop reaches only after many draws.

**Fix.** A pass that reaches no parameter is ignored, as is a call in evaluation mode whose inputs require gradients. Two probabilities are verified. If only a minority of records whose label has a
probability under 1% do not fit, they get no label. Class 1 is refused at two thirds of the distinct records, or once class 0 repeats twice as often, which shows that it is the rare one.

**Cost.** Fraud as class 0 passes if the data has both classes about equally often and no record repeats more than others. Nothing in such a loop shows which class is fraud.

**Tests.** `test_attribution_pass_is_no_training_batch`, `test_saturated_record_has_no_label_under_a_loss_with_an_epsilon`, `test_balanced_sampling_shows_the_rare_class_by_its_repeats` and the case `class_probabilities`.

## Why fraud as class 0 cannot be detected in balanced records

Take n distinct records of each label, drawn equally often, and a merchant with 20 records of label 1 and one of label 0. At bank A, 1 means fraud, so the merchant is compromised and its row must be sent.
At bank B, 0 means fraud, so the row would show a single fraud and must be withheld. Both run the same program on the same tensors, so inputs, scores, gradients and parameters are equal bit for bit. Any rule gives both one result.
Refusing balanced loops, or requiring five records of each class, protects B and breaks A. The first is the regression above.

Only the caller knows. `augment_batch` already takes labels in which 1 is fraud. The fix is to require that call, or a new argument `fraud_label`, of every loop with a table, which breaks programs written for 0.8.0.
`test_fraud_as_class_zero_is_refused_in_balanced_records` is the expected failure.
