# A sample could not take the option that its error named

**Found by** a review of the known limits, and reproduced by an independent tester of the data connectors (both models).

**Symptom.** `consortium create --sample` asked for `encoding`, and had no such option.

**Cause.** Only `evaluate` and `score` declared the read options.

**Fix.** `create` and `create-successor` share those declarations.

**Cost.** None.

**Test.** `test_sample_of_a_consortium_and_of_a_successor_takes_read_options`.
