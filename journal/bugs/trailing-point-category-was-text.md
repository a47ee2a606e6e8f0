# A code with a trailing decimal point was another category

**Found by** an independent tester of the file connectors (a model).

**Symptom.** With merchant codes written as `+00742.` or `742.`, nearly every score differed from that of the Parquet file, without an error.
So did `+5,411.00`, and text with a byte order mark or a zero-width space.

**Cause.** The pattern of a number required a digit after the point, and the patterns with thousands separators allowed no plus sign.

**Fix.** Category format 3 reads these spellings as numbers, and removes the two characters. Formats 1 and 2 keep their keys, so there such a
number is ambiguous, like `2.10`. A plus sign needs a decimal mark, so that a phone number stays ordinary text in those formats.

**Cost.** A model of format 1 or 2 needs `decimal_categories` for such files.

**Test.** `test_every_route_gives_one_key` and `test_earlier_format_needs_the_meaning_of_a_decimal` in `tests/fraud/test_category_routes.py`.
