# A float32 category had another key in `Scorer`

**Found by** an independent tester of the file connectors (a model).

**Symptom.** Records from `to_pylist()` with a float32 category such as 17.1 got other scores than `volary score` gave their file.

**Cause.** A float's key is that of its shortest text. Python widens the value to a double, whose shortest text is 17.100000381469727.

**Fix.** `Scorer` refuses a double that equals a float32 with another text. Shortening it would be a guess, since a float64 column can hold the same value.

**Cost.** Such a value of a float64 column must be passed as text.

**Test.** `test_scorer_refuses_a_widened_float32` in `tests/fraud/test_category_routes.py`.
