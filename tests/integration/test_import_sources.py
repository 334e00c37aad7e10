"""Composite keys, and the output of PostgreSQL's COPY."""

import json

import pytest

from harness.transfer import read_tables, run_command

POSTGRES_ROWS = {
    b"1": {"note": None, "code": ""},
    b"2": {"note": "", "code": None},
    b"3": {"note": 'a\tb\n"c", ü', "code": "\\N"},
    b"": {"note": " ", "code": "C:\\new"},
}
POSTGRES_CSV = 'id,note,code\n1,,""\n2,"",\n3,"a\tb\n""c"", ü",\\N\n"", ,C:\\new\n'
POSTGRES_TEXT = 'id\tnote\tcode\n1\t\\N\t\n2\t\t\\N\n3\ta\\tb\\n"c", ü\t\\\\N\n\t \tC:\\\\new\n'
COMPOSITE_KEY = ("--key-column", "handle", "--key-column", "size")


@pytest.fixture
def import_text(shared_cluster, tmp_path, name):
    def run_import(text, *arguments):
        (tmp_path / "input").write_text(text)
        return run_command(shared_cluster, "import", *arguments, tmp_path / "input", table=name)

    return run_import


def read_json_rows(writer, name):
    return {key: json.loads(value) for key, value in read_tables(writer, name)[name.encode()].items()}


@pytest.mark.parametrize(
    "text",
    [
        'Size,Price,Handle\nS,1,mug\n1:2,2,mug\n"",3,cup\n',
        '{"size":"S","price":"1","Handle":"mug"}\n{"handle":"mug","size":"1:2","price":"2"}\n'
        '{"handle":"cup","size":"","price":"3"}',
    ],
)
def test_composite_key_follows_the_order_of_the_options(import_text, writer, name, text):
    assert import_text(text, *COMPOSITE_KEY).returncode == 0
    assert read_json_rows(writer, name) == {
        b"mug:S": {"price": "1"},
        b"mug:1:2": {"price": "2"},
        b"cup:": {"price": "3"},
    }


@pytest.mark.parametrize(
    ("file_format", "text"),
    [
        ("postgres-csv", POSTGRES_CSV),
        ("postgres-text", POSTGRES_TEXT),
        ("postgres-text", POSTGRES_TEXT.replace("\n", "\r\n").replace("ü", "\\303\\xbc") + "\\.\r\n"),
    ],
)
def test_postgres_formats_keep_nulls_and_decode_escapes(import_text, writer, name, file_format, text):
    assert import_text(text, "--format", file_format, "--key-column", "id").returncode == 0
    assert read_json_rows(writer, name) == POSTGRES_ROWS


def test_explicit_csv_keeps_what_may_be_from_postgres(import_text, writer, name):
    assert import_text('id\ta\n1\t\\N\n2\t\n3\t""\n', "--format", "csv", "--key-column", "id").returncode == 0
    assert read_json_rows(writer, name) == {b"1": {"a": "\\N"}, b"2": {"a": ""}, b"3": {"a": ""}}


@pytest.mark.parametrize(
    ("text", "arguments", "message"),
    [
        (POSTGRES_CSV, ("--key-column", "id"), 'line 2: the column "note" has an empty cell without quotes'),
        (POSTGRES_TEXT, ("--key-column", "id"), "pass --format postgres-text"),
        ("id\ta\n1\tb\\nc\n", ("--key-column", "id"), "pass --format postgres-text"),
        ('id\ta\n1\t5" nail\n', ("--key-column", "id"), "pass --format postgres-text"),
        ("key,value\na,\n", ("--format", "postgres-csv"), 'the column "value" is NULL'),
        ("key\tvalue\n\\N\tb\n", ("--format", "postgres-text"), 'the column "key" is NULL'),
        ("key\tvalue\na\tb\\\n", ("--format", "postgres-text"), "ends in a backslash"),
        ("key\tvalue\na\t\\377\n", ("--format", "postgres-text"), "not UTF-8"),
        ("PGCOPY\n", (), "binary format of PostgreSQL"),
        ("handle,size\na:b,c\n", COMPOSITE_KEY, "pass another --key-separator"),
        ("handle,size\na-,c\n", (*COMPOSITE_KEY, "--key-separator=--"), "pass another --key-separator"),
        ("handle,size,price\n,,1\n", COMPOSITE_KEY, "line 2: all key fields are blank"),
        ("handle,price\na,1\n", COMPOSITE_KEY, 'lacks the key column "size"'),
        ('{"handle":"a","size":1}\n{"handle":"b"}', COMPOSITE_KEY, 'line 2: the key field "size" is missing'),
        ("handle,size\na,b\n", (*COMPOSITE_KEY, "--key-column", "SIZE"), "is repeated"),
    ],
)
def test_ambiguous_or_invalid_input_is_refused_with_its_cause(import_text, text, arguments, message):
    result = import_text(text, *arguments)
    assert (result.returncode, message in result.stderr) == (1, True), result.stderr
