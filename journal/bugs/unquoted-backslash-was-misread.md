# Spark's unquoted backslashes were misread

**Found by** an independent tester of the data connectors (a model).

**Symptom.** With `escape_character`, Spark's `ACME\\PARIS` silently lost a backslash, and a file with `ACME\LYON\` was
refused with and without the option.

**Cause.** The option applied MySQL's rule, which escapes in every field. Spark escapes only within quotation marks.

**Fix.** `escape_scope` states which rule applies. Without it, a row that the two rules read differently is an error
that names the option, unless no field is quoted.

The tester also saw Python 3.11.2 consume the leading spaces of an incomplete row, because it does not undo the failed
iteration of a possessive repeat. Rows are now matched one at a time.

**Cost.** MySQL's files with unquoted escapes need `escape_scope = "all"`, or an empty `quote_character`.

**Test.** `test_backslashes_are_read_in_their_scope_and_never_guessed` and `test_unquoted_escape_needs_its_scope`.
