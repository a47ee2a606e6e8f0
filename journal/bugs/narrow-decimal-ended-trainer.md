# A decimal32 category ended a running trainer

**Found by** an independent tester of the data connectors (a model).

**Symptom.** A valid Parquet file with a decimal32 or decimal64 category or label raised `ArrowNotImplementedError`.

**Cause.** pyarrow has no hash kernel for these types, and only `CellError` was translated during conversion.

**Fix.** Such columns are cast to decimal128. Any other Arrow exception of a conversion becomes an `InputError` that
names the column and its type.

**Cost.** None.

**Test.** `test_narrow_decimals_are_categories_and_labels` and `test_arrow_exception_of_a_conversion_is_an_input_error`.
