import csv
import io
from unittest import mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from volary.fraud.input import csv_syntax
from volary.fraud.input.options import ReadOptions
from volary.fraud.input.table_files import TableFile
from volary.protocol.errors import InputError

COLUMNS = ["a", "b", "c"]
DIALECTS = {
    "minimal": ({}, {}),
    "all_quoted": ({"quoting": csv.QUOTE_ALL}, {}),
    "single_quotes": ({"quotechar": "'"}, {"quote_character": "'"}),
    "spark": ({"quoting": csv.QUOTE_ALL, "doublequote": False, "escapechar": "\\"}, {"escape_character": "\\"}),
    "mysql": (
        {"quoting": csv.QUOTE_NONE, "quotechar": None, "escapechar": "\\"},
        {"quote_character": "", "escape_character": "\\"},
    ),
}
"""Arguments of `csv.writer`, and the options that read its output."""
FIELDS = st.text("é,\"'\\\r\n N", max_size=4)


def read_rows(directory, text, **options):
    path = directory / "quoting.csv"
    path.write_bytes(f"a,b,c\n{text}".encode())
    batches = TableFile(path, COLUMNS, ReadOptions(**options)).read_batches(COLUMNS)
    return [row for batch in batches for row in zip(*(batch.columns[n].to_pylist() for n in COLUMNS), strict=True)]


@settings(max_examples=200, deadline=None, derandomize=True, database=None)
@given(
    st.lists(st.tuples(FIELDS, st.just("1"), FIELDS), max_size=6), st.sampled_from(list(DIALECTS)), st.integers(1, 40)
)
def test_written_rows_are_read_back_at_any_block_length(tmp_path_factory, rows, dialect, block_length):
    writer_arguments, options = DIALECTS[dialect]
    csv.writer(text := io.StringIO(), **writer_arguments).writerows(rows)
    with mock.patch.object(csv_syntax, "_BLOCK_LENGTH", block_length):
        assert (
            read_rows(tmp_path_factory.getbasetemp(), text.getvalue(), allow_multiline_fields=True, **options) == rows
        )


@pytest.mark.parametrize("column", range(3))
@pytest.mark.parametrize(
    "fields",
    [
        {5: '"JOES'},
        {5: '"JOES', 15: '"JOES'},
        {5: '"JOES', 15: 'PIZZA 12"'},
        {5: '"', 6: '"'},
        {5: '"JOES" DINER'},
        {5: ' "JOES"'},
    ],
)
def test_stray_quotes_name_their_row_and_are_read_without_quoting(tmp_path, monkeypatch, fields, column):
    monkeypatch.setattr(csv_syntax, "_BLOCK_LENGTH", 20)
    rows = [tuple(fields.get(row, "x") if index == column else "x" for index in range(3)) for row in range(20)]
    text = "\n".join(map(",".join, rows))
    with pytest.raises(InputError, match=r"row 7: .*`quote_character`"):
        read_rows(tmp_path, text)
    assert read_rows(tmp_path, text, quote_character="") == rows


def test_backslash_escapes_need_the_option(tmp_path):
    text = r'"JOE \"X\" DINER",\N,A\B'
    with pytest.raises(InputError, match=r"row 2: .*`escape_character`"):
        read_rows(tmp_path, text)
    assert read_rows(tmp_path, text, escape_character="\\") == [('JOE "X" DINER', r"\N", r"A\B")]


def test_multiline_field_and_inner_quote_need_no_option(tmp_path):
    assert read_rows(tmp_path, '12" PIZZA,"1 Main St, Rear\nBerlin",x') == [
        ('12" PIZZA', "1 Main St, Rear\nBerlin", "x")
    ]


@pytest.mark.parametrize("text", ['x,x,"' + "x,x,x\n" * 100, "x" * 1000])
def test_row_length_is_limited(monkeypatch, text):
    monkeypatch.setattr(csv_syntax, "_BLOCK_LENGTH", 20)
    monkeypatch.setattr(csv_syntax, "MAX_ROW_LENGTH", 100)
    file = io.StringIO(text)
    with pytest.raises(csv_syntax.RowSyntaxError):
        list(csv_syntax.CsvSyntax(",", ReadOptions()).read_blocks(file))
    assert file.tell() < 300


def format_spark_field(text):
    return '"' + text.replace("\\", "\\\\").replace('"', '\\"') + '"' if set(text) & set(',"\r\n') else text


def format_mysql_field(text):
    return "".join(f"\\{character}" if character in ',"\\\r\n' else character for character in text)


@settings(max_examples=300, deadline=None, derandomize=True, database=None)
@given(
    st.lists(st.tuples(FIELDS, st.just("1"), FIELDS), max_size=4),
    st.sampled_from([("quoted", format_spark_field), ("all", format_mysql_field)]),
    st.integers(1, 40),
)
def test_backslashes_are_read_in_their_scope_and_never_guessed(tmp_path_factory, rows, dialect, block_length):
    (scope, format_field), directory = dialect, tmp_path_factory.getbasetemp()
    text = "".join(",".join(map(format_field, row)) + "\n" for row in rows)
    options = {"escape_character": "\\", "allow_multiline_fields": True}
    with mock.patch.object(csv_syntax, "_BLOCK_LENGTH", block_length):
        assert read_rows(directory, text, escape_scope=scope, **options) == rows
        try:
            outcome = read_rows(directory, text, **options)
        except InputError as error:
            outcome = str(error)
    assert outcome == rows or "`escape_scope`" in outcome


@pytest.mark.parametrize("row", [r"A\\B,x,x", r'"a,b",A\,x', "x,x,A\\"])
def test_unquoted_escape_needs_its_scope(tmp_path, row):
    with pytest.raises(InputError, match=r"row 3: .*`escape_scope`"):
        read_rows(tmp_path, f"x,x,x\n{row}\nx,x,x\n", escape_character="\\")
