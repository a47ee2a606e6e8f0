# One category had several keys

**Found by** an independent tester of the data connectors (a model).

**Symptom.** The decimal 2.10 had one key in Parquet and another in CSV, as had Spark's `1.2345678E7`, `5411,0000` and
`="0742"`. About half of the predictions changed, without an error. `Großmarkt`, `Νίκος` and `Kırtasiye` differed from
their upper-case forms.

**Cause.** Typed numbers were formatted canonically, but text was matched only against a few spellings of integers.
`str.lower` does not undo `str.upper`.

**Fix.** Category format 3 parses every spelling of a number as a decimal, and folds case through upper case. A code
such as `12E3` stays text. An `e+` form whose digits do not reach the units is still refused, because spreadsheets round
it.

Formats 1 and 2 keep every key, since a model may have been trained on either spelling. For them, a CSV field, Hive
value or string for `Scorer` whose key as text differs from its key as a number is an error, which `decimal_categories`
resolves. A string in Parquet has a type and stays text. `NA` stays a category, because it is Namibia's code.

**Cost.** A trainer of 0.6.0 cannot open a model of format 3. A bank that passes such spellings to an older model must
set the option. In format 3 the codes `2.1` and `2.10` are one category.

**Test.** `tests/fraud/test_category_routes.py`. Its property test sends generated spellings through Parquet, CSV, Hive
directories, `Scorer` and the documented function.
