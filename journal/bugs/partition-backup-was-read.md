# A backup of a Hive partition was read as data

**Found by** an independent tester of the fixes to the data connectors (a model).

**Symptom.** With `day=2~` or `day=2.partial` beside `day=2`, each record was scored twice.

**Cause.** When Hive values that end like temporary names became readable, only `.tmp` was checked against a sibling.

**Fix.** A calendar partition with any temporary suffix is skipped, as in 0.6.0. Another partition is an error if the
name without the suffix exists, or if its value without the suffix has a digit. The first version knew only digits and dashes, and an independent tester of the
clients (a model) found that it read `dt=2027-01-08T11.tmp`, which 0.6.0 skipped.

**Cost.** A real value such as `store=12~` must be percent-encoded. A staged `merchant=a.tmp` without `merchant=a` is
read, because it may be a value.

**Test.** `test_temporary_copy_of_a_partition_is_never_read` and `test_staged_partition_whose_value_has_a_digit_is_never_read`.
