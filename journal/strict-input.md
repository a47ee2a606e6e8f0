# Strict input

## Quoting

One unmatched quote turned 1,000 CSV rows into 101 without an error, because pyarrow has no strict mode.

| Option | Outcome |
|---|---|
| Forbid line breaks in values | Refuses valid files, and still misreads `"JOE \"X\" DINER"` |
| Python's `csv` with `strict` | Creates an object per field under the GIL, beside the training thread. Not timed |
| Check each 4 MiB block against the grammar with RE2, then give it to pyarrow | Chosen. A block without a quote is not checked |

Strictness is not sufficient. `"JOES` in one row and `PIZZA 12"` in a later one are valid CSV with one long field. The
reader therefore refuses a field whose lines would each be a complete row. A real value can look like that, for example
any two-line value in a file of one column, so `allow_multiline_fields` turns this check off.

pyarrow's `escape_char` drops a backslash before any character, which made MySQL's null marker `\N` the category `n`.
Backslashes that escape nothing are now doubled first. The property test found a block boundary after an escaped
carriage return, which the first version treated as the end of a row.

Seconds for `volary score` with 19 features, three alternating runs on a loaded machine. Scores agree within 2e-6.

| Input | 0.5.0 | Now | Peak MiB, 0.5.0 and now |
|---|---|---|---|
| 100 rows, CSV | 0.69 to 0.77 | 0.61 to 0.74 | 112, 113 |
| 100 rows, Parquet | 0.61 to 0.74 | 0.64 to 0.74 | 113, 112 |
| 1 million rows, Parquet | 3.8 to 4.4 | 3.2 to 4.2 | 223, 220 |
| 1 million rows, CSV | 5.6 to 6.4 | 5.1 to 5.6 | 364, 188 |
| 1 million rows, CSV with every field quoted | 6.2 to 7.6 | 5.8 to 6.2 | 347, 205 |
| 1 million rows in 1,000 Parquet files | refused | 6.5 to 7.7 | none, 127 |

The first version took up to 8.3 s for the CSV file. The cause was not the grammar check, but a Python call for each
distinct integer code. Columns of digits are now cast at once.

## Titles, trailers and ten-digit dates

Each of these had grown a set of guesses: numbered identifiers, record counts below identifiers, digit statistics across files. Each guess
left a neighbouring case silently wrong. One rule per kind replaces them, and the rest is refused with its cause.

| Kind | Read without a guess | Refused | Cost |
|---|---|---|---|
| Row above the header | It holds nothing usable: no valid label, or for scoring no valid feature and at most two values | Any other with about the header's field count | `volary score` refuses a padded title above a categorical first column, and `HDR` records |
| Last row | A word such as Total, and a verified sum of ten terms or nothing but sums | Any other with a sum, that word or a trailer's word | `TRL,1000,` must be deleted, and a last merchant named TRL is refused |
| Ten digits | Over a tenth of one file's distinct values are no dates | The others | A file of one midnight no longer follows its neighbours, and a `Scorer`'s first call can be refused |
| Unix time of six digits with an exponent | Never | Always | R's exact `1.7e+09` is refused too |
| Date for the time column | Every order of its fields that the file allows gives the same day | The others | Daily files with `03/04/2024` need `date_order` |

Refusing every ten-digit value that is also a date was rejected: it would refuse every file of Unix seconds from some five months in each
three years. Refusing every padded title was rejected because spreadsheets save all titles that way.

## `t` and `f`

Mapping them to 1 and 0 everywhere would move gender `F` to an untrained embedding row in every existing model. Mapping
them only in columns that hold nothing else would make a record's score depend on its neighbours. So the schema has a
`category_format`, and only new consortia get the mapping. Format 1 gave the keys of 0.5.0 on 494,559 generated texts,
except for 262 with code points that Python 3.11's Unicode tables do not assign, which were [fixed later](bugs/recent-code-points-changed-keys.md).

The identifier check ran whenever a schema was decoded. Widening it there would have locked every consortium that has a
column `user_id`, so it now runs only on new schemas.

## Timestamps

A ten-digit number may be Unix seconds, MMDDhhmmss (ISO 8583), YYMMDDhhmm or YYYYMMDDhh. Unix times of 2010 to 2033
overlap only with YYMMDDhhmm of 2013 to 2019, so that range is read without a format and the rest is refused. Later,
[columns that also read as dates](bugs/ten-digit-date-was-unix-time.md) were refused too.
`strptime` reads the number 13000 as 13:00:0 under `%H%M%S`, so leading zeros are restored first.

## What the reader of 0.6.0 accepted

[The manual](../docs/data.md#input-files) has today's rules.

A path names a Parquet or CSV file, a directory or a glob such as `daily/**/*.parquet`. CSV may be compressed (`.gz`,
`.bz2`, `.xz`, `.zst`, `.lz4`). Directories are read recursively, in the order of the file names, and Hive directories
such as `country=DE` supply their columns. Empty files, names that start with `.` or `_`, and suffixes such as `.tmp` and
`.crc` are skipped. Export a Delta Lake, Hudi or Iceberg table first, because its directory also holds deleted records.

| Input | Result |
|---|---|
| Other column order, extra columns, other case in column names | Same result |
| Comma, semicolon, tab or `\|` as delimiter; byte order mark; CRLF; title rows; empty rows | Same result |
| `1,234.50`, `1.234,50`, `$12`, `(12.50)`, `12.50-` | Same result. The first unambiguous number fixes the file's decimal mark |
| Timestamps of ISO 8601, spreadsheets, Oracle, Db2, SQL Server and SAS; Unix times of 2010 to 2033 | Same result. Only the time of day counts, so the order of day and month does not matter |
| Null, empty, `NaN`, `NULL`, `N/A`, `#N/A`, `\N` | A missing value, which has its own encoding. `NA` and `None` are missing only in numeric columns |
| Categories `742`, `0742` and `742.0`; `TRUE`, `t` and `1`; other case, Unicode form, typographic quotes and dashes, or padding | One category |
| Another encoding, only numbers such as `1.234`, other timestamps, a stray or backslash-escaped quotation mark | Error that names the [option](../docs/configuration.md#trainer) to set |
| Infinity, text in a numeric column, a missing label, a category such as `4.1E+15` or, in CSV, `2.066` | Error with column and row |
| A missing or repeated column, a wrong number of fields, a failed checksum, another file format | Error with the cause |

Row numbers of CSV files are those that a spreadsheet shows. An error names the file's path, but no value in the file.
