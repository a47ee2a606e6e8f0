# A sparse column of a large sample was not standardized

**Found by** an independent tester of the data connectors (a model).

**Symptom.** 100 varying values among a million records gave no statistics, and so model format 3.

**Cause.** Only 100,000 random records were kept, and values were counted afterwards.

**Fix.** The mean and deviation are accumulated over every value, in constant memory. Sampling each column separately
would still have missed a column that is nearly constant.

**Cost.** None.

**Test.** `test_every_value_of_a_large_sample_counts`.
