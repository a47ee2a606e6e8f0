# Scorer raised other exceptions than InputError

**Found by** an independent tester of the data connectors (a model).

**Symptom.** A column named `None`, which `csv.DictReader` adds for a trailing delimiter, raised `AttributeError`. A
`numpy.datetime64` in minutes raised `ArrowNotImplementedError`.

**Cause.** Every name was assumed to be text, and only three exception types of a conversion were translated.

**Fix.** Names that are not text are ignored, minutes and hours are read, and any exception of a value's conversion
becomes an `InputError`, as does a record that is not a mapping.

**Cost.** None.

**Test.** `test_scorer_raises_only_input_errors`.
