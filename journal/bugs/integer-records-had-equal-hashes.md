# Records without a number had equal hashes

**Found by** an independent tester of the SDK (a model) for [float one-hot inputs](one-hot-frauds-had-one-hash.md), and by a developer (a model) for a matrix of category indices, while fixing the rest.

**Symptom.** A module whose only inputs were integer or boolean one-hot columns, or one matrix of indices, omitted supported categories without a warning.

**Cause.** An integer tensor's hash was its sum. All one-hot records have the same sum, and so do the categories (3, 5) and (4, 4).

**Fix.** If a record has no float tensor, each value of a matrix is weighted by its offset from the first nonzero one, which padding on either side does not change.
That hash selects the bucket. It confuses one-hot records whose columns differ by one offset, so the test whether a fraud is new adds the hash of the float form.

**Cost.** Records with a float tensor keep their hashes and their cost.

**Tests.** `test_frauds_with_only_one_hot_features_are_distinct` with five encodings, and `test_hash_of_an_integer_record_is_independent_of_padding`.
