# A number's meaning depended on other rows

**Found by** an independent tester of the data connectors (a model).

**Symptom.** In a comma-delimited file, `"12,500"` was 12.5 beside `"0,500"`, and 12500 without that record.

**Cause.** A file without a decisive number was assumed to have a decimal point, and an inferred mark turned the other
one into a thousands separator.

**Fix.** Unless `decimal_mark` is set, a lone mark is the decimal mark or the value is an error. Other rows can refuse a
number, but never change it. Refusing every `1.234` was rejected, since most CSV files that programs write hold such a
value.

**Cost.** Files with whole numbers such as `12,500` need `decimal_mark`, even if other values show it. `Scorer` always
has a decimal point.

**Test.** `test_other_rows_never_change_the_meaning_of_a_number`.
