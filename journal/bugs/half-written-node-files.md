# `add` and `create-successor` left half-written files

**Found by** an independent tester of administration (a model); the successor's case by reading the code (a model).

**Symptom.** On a full disk `add` left an empty `NAME.toml`, which its repetition kept. An interrupted `create-successor`
could not be repeated, although members lacked their files.

**Cause.** Configurations and copies of the genesis were written in place. The successor's genesis directory, which marks
a model as existing, was written first.

**Fix.** Every file is written atomically, and an empty configuration is replaced. The successor's genesis has a pending
name until all other files exist, and while it has, a repetition replaces them.

**Cost.** An fsync per file. To create a deleted successor again, its files in the admin's directory must be deleted too.

**Tests.** The two `*_repeatable_after_an_interruption_at_each_write` tests, and
`test_empty_configuration_is_replaced_and_an_edited_one_is_kept`.
