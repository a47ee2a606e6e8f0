# Recent code points changed the keys of category format 1

**Found by** a comparison of the releases on generated texts (a model).

**Symptom.** In a model of 0.5.0, a category with one of 262 recent code points, such as the outlined letters, had another
key under 0.6.0, and so read another embedding row.

**Cause.** Release 0.5.0 normalized text with pyarrow, and 0.6.0 with Python, whose Unicode tables are older.

**Fix.** In format 1, a text with a code point that Python does not assign is normalized by pyarrow first. Its key then
equals that of 0.5.0 on every version of Python.

**Cost.** What 0.6.0 trained under the other key is learned again. Formats 2 and 3 are defined by Python's tables and keep
their keys, so for these code points they can differ between versions of Python.

**Test.** `test_format_1_normalizes_code_points_of_recent_unicode_versions`.
