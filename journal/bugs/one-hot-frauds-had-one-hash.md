# Frauds with only one-hot features had one hash

**Found by** an independent tester of the SDK (a model) from the code, and confirmed by a test.

**Symptom.** Since [one-hot layers are guarded](unrecognized-tables.md), a model without numeric features sent only its frequent columns. None of 10 merchants with 20 distinct frauds was sent, and there was no warning.

**Cause.** A record's hash was the sum of its words, so that padding does not change it. That sum is equal for all one-hot records.

**Fix.** In a float matrix, a 1 between two zeros adds a hash of its column. Masks and numeric sequences keep their hash under any padding.
Weighting every entry by its offset from the first nonzero one was tried first. It confused records whose categories differ by equal offsets, and took nine times as long.

**Open.** A float sequence of flags with varying padding on the left has several hashes. [Integer inputs](integer-records-had-equal-hashes.md) followed later.

**Cost.** Hashing 256 records takes 0.06 ms instead of 0.02 with 30 columns, and 1.2 ms instead of 0.8 with 2,000. A guarded step does it up to three times.

**Tests.** `test_frauds_with_only_one_hot_features_are_distinct`, `test_hash_of_a_record_is_independent_of_padding_and_of_its_batch`, and the expected failure `test_hash_of_float_flags_is_independent_of_left_padding`.
