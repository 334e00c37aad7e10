import json

import pytest

from harness.client import Client
from harness.transfer import generate_tables, read_tables, run_command, run_successfully, write_shuffled_file

PRODUCTS = 'sku,name,price\n007,"Mug, ""large""",4.50\nA2,"Tee\nrot ü",\n'
EXPECTED_PRODUCTS = {
    b"007": b'{"name":"Mug, \\"large\\"","price":"4.50"}',
    b"A2": '{"name":"Tee\\nrot ü","price":""}'.encode(),
}


@pytest.fixture
def import_text(shared_cluster, tmp_path, name):
    """Imports a file in which TABLE stands for the test's table name."""

    def run_import(text, file_name="input.txt", **options):
        content = text if isinstance(text, bytes) else text.encode()
        (tmp_path / file_name).write_bytes(content.replace(b"TABLE", name.encode()))
        return run_command(shared_cluster, "import", tmp_path / file_name, **options)

    return run_import


@pytest.mark.parametrize(
    "text",
    [
        PRODUCTS,
        PRODUCTS.rstrip("\n"),
        'name\tprice\tsku\n"Mug, ""large"""\t4.50\t007\n"Tee\nrot ü"\t\tA2\n',
        '\ufeffsku,name,price\r\n007,"Mug, ""large""",4.50\r\nA2,"Tee\nrot ü",\r\n',
        'sku,name,price\r007,"Mug, ""large""",4.50\rA2,"Tee\nrot ü",\r',
        'sep=;\nSKU;Name ;PRICE\n007;"Mug, ""large""";4.50\nA2;"Tee\nrot ü";\n',
        'name\tprice\tsku\r\n"Mug, ""large"""\t4.50\t007\r\n"Tee\nrot ü"\t\tA2\r\n',
        'SKU\nThe "spring" list,,\n\nsku,name,price,,\n\n007,"Mug, ""large""",4.50,,\n,,,,\nA2,"Tee\nrot ü",,,\n \n',
        'sku, name, price\n007, "Mug, ""large""", 4.50\nA2, "Tee\nrot ü",\n',
        '\ufeff{"sku": "007", "name": "Mug, \\"large\\"", "price": "4.50"}\r\n\r\n'
        '{"name": "Tee\\nrot \\u00fc", "SKU": "A2", "price": ""}',
    ],
)
def test_files_as_people_save_them_give_the_same_rows(import_text, writer, name, text):
    result = import_text(text, table=name, key_column="sku")
    if "{" not in text:
        assert (result.returncode, 'the column "price" has an empty cell' in result.stderr) == (1, True), result.stderr
        result = import_text(text, table=name, key_column="sku", format="csv")
    assert result.stdout.startswith("imported 2 rows in 1 tables at position "), result.stderr
    assert read_tables(writer, name) == {name.encode(): EXPECTED_PRODUCTS}


@pytest.mark.parametrize("line_end", ["\n", "\r\n"])
def test_file_without_empty_cells_needs_no_format(import_text, writer, name, line_end):
    text = line_end.join(["\ufeffProducts;;", "SKU;Unit price;", "007;4.50;", ";;"])
    assert import_text(text, table=name, key_column="sku").returncode == 0
    assert read_tables(writer, name) == {name.encode(): {b"007": b'{"unit price":"4.50"}'}}


def test_json_values_keep_their_digits_and_member_order(import_text, writer, name):
    value = '{"b":[1.10,-0,1e400,{"":null}],"a":123456789012345678901234567890,"c":[[],{},true]}'
    spaced_value = value.replace(",", ", ")
    assert import_text(f'{{"table": "TABLE", "key": 1.50, "value": {spaced_value}}}\n').returncode == 0
    assert read_tables(writer, name) == {name.encode(): {b"1.50": value.encode()}}


def test_csv_keeps_spaces_and_optionally_the_case_of_columns(import_text, writer, name):
    assert import_text("Table,Id,unitPrice\nTABLE, a , 1\n", key_column="id", keep_header_case=True).returncode == 0
    assert read_tables(writer, name) == {name.encode(): {b" a ": b'{"unitPrice":" 1"}'}}


CSV_START = 'table,key,value\nTABLE,a,"two\nlines"\n'
JSON_START = '{"table":"TABLE","key":"a","value":"1"}\n\n'
BAD_INPUTS = {
    "short row": (CSV_START + "TABLE,b\n", "line 4: the row has 2 of the header's 3 columns"),
    "long row": (CSV_START + "TABLE,b,1,5\n", 'line 4: column 4 holds "5"'),
    "stray quote": (CSV_START + 'TABLE,b,5" nail\n', "line 4: column 3 has a misplaced quote"),
    "open quote": (CSV_START + 'TABLE,b,"x\ny\n', "line 4: the input ends inside the quotes"),
    "blank key": (CSV_START + "TABLE,,total\n", 'line 4: the key column "key" is blank'),
    "second header": (CSV_START + "table,key,value\n", "line 4: the row repeats the header"),
    "mixed line ends": (CSV_START + "TABLE,b,1\rTABLE,c,2\n", "line 4: the lines end partly in CR"),
    "duplicate": (CSV_START + "TABLE,b,1\nTABLE,a,2\n", 'line 5: the key "a" of table'),
    "long key": (CSV_START + f"TABLE,{'k' * 4097},1\n", "line 4: the key has 4097 bytes; the limit is 4096"),
    "long name": (CSV_START + f"{'t' * 256},k,1\n", "line 4: the table name has 256 bytes; the limit is 255"),
    "long value": (CSV_START + f"TABLE,b,{'v' * (2**24 + 1)}\n", "line 4: the value has 16777217 bytes"),
    "windows-1252": ((CSV_START + "TABLE,b,café\n").encode("cp1252"), "line 4: the byte 0xE9 is not UTF-8"),
    "utf-16": (CSV_START.encode("utf-16"), "the input is UTF-16"),
    "gzip": (b"\x1f\x8b\x08", "compressed with gzip"),
    "empty": ("", "the input is empty"),
    "only a header": ("table,key,value\n", "the input has no records"),
    "no header": ("TABLE,a,1\n", "--key-column"),
    "other column": ("table,key,price\nTABLE,a,1\n", 'line 1: the field "price" is not table, key, value'),
    "repeated column": ("table,key,value,Value\n", 'line 1: the header repeats the column "value"'),
    "no table": ("key,value\na,1\n", "pass --table NAME"),
    "cut json": (JSON_START + '{"table":"TABLE","key":"b","val', "line 3: invalid JSON"),
    "two objects": (JSON_START + "{} {}\n", "line 3: invalid JSON"),
    "json array": ('[{"table":"TABLE"}]', "line 1: expected one JSON object on each line"),
    "no value": (JSON_START + '{"table":"TABLE","key":"b"}', 'line 3: the field "value" is missing'),
    "null key": (JSON_START + '{"table":"TABLE","key":null,"value":1}', 'line 3: the field "key" is "null"'),
    "two keys": (JSON_START + '{"table":"TABLE","key":1,"key":2,"value":1}', 'line 3: the field "key" is repeated'),
    "deep json": (JSON_START + '{"value":' + "[" * 100_000, "line 3: the JSON is nested deeper than 256"),
    "bad base64": (JSON_START + '{"table":"t","key":"*","value":"","encoding":"key:base64"}', "line 3: the key is not"),
    "bad encoding": (JSON_START + '{"table":"t","key":"","value":"","encoding":"hex"}', 'line 3: the encoding "hex"'),
}


@pytest.mark.parametrize("case", BAD_INPUTS)
def test_bad_input_is_reported_and_imports_nothing(import_text, writer, name, case):
    text, expected_message = BAD_INPUTS[case]
    result = import_text(text)
    assert result.returncode == 1
    assert expected_message in result.stderr
    assert read_tables(writer, name) == {}


def test_line_numbers_hold_across_chunks_with_quoted_line_breaks(import_text, writer, name):
    rows = "".join(f'TABLE,{key},"""a""\r\n{"x" * 100}\r\n"\r\n' for key in range(30_000))
    result = import_text(f"table,key,value\r\n{rows}TABLE,bad\r\n{rows}TABLE,worse\r\n")
    assert "input.txt line 90002: the row has 2 of" in result.stderr
    assert import_text(f"table,key,value\r\n{rows}").returncode == 0
    assert set(read_tables(writer, name)[name.encode()].values()) == {b'"a"\r\n' + b"x" * 100 + b"\r\n"}


@pytest.mark.parametrize(("policy", "expected"), [("first", b"0"), ("last", b"799")])
def test_duplicates_follow_the_order_of_files_and_lines(shared_cluster, tmp_path, writer, name, policy, expected):
    """One thread with the least memory merges 768 runs at once, so these files take two passes."""
    paths = [tmp_path / f"{index}.csv" for index in range(800)]
    for index, path in enumerate(paths):
        path.write_text(f"key,value\nsame,{index if index < 799 else 'earlier'}\nown{index},\nsame,{index}\n")
    run_successfully(
        shared_cluster, "import", *paths, table=name, format="csv", on_duplicate=policy, memory_limit="48MiB"
    )
    expected_rows = {b"own%d" % index: b"" for index in range(800)} | {b"same": expected}
    assert read_tables(writer, name) == {name.encode(): expected_rows}


@pytest.mark.sanitizer
def test_unsorted_input_larger_than_a_sort_buffer_is_readable_and_writable(
    shared_cluster, tmp_path, follower, writer, name
):
    tables = generate_tables(name, [25_000, 1, 8000, *[30] * 50])
    run_successfully(shared_cluster, "import", write_shuffled_file(tmp_path / "rows", tables), memory_limit="96MiB")
    large_table = f"{name}0".encode()
    changed_rows = dict.fromkeys(list(tables[large_table])[::50], b"new" * 300)
    tables[large_table] |= changed_rows
    follower.wait_for_checkpoint(
        writer.write("ROW.PUT", large_table, *(field for row in changed_rows.items() for field in row))
    )
    with Client(follower.port) as reader:
        assert read_tables(reader, name) == tables


def test_an_existing_table_needs_replace(shared_cluster, import_text, writer, table):
    writer.write("ROW.PUT", table, "old", "1")
    records = "".join(json.dumps({"table": table + suffix, "key": "new", "value": "2"}) + "\n" for suffix in ["-b", ""])
    result = run_command(shared_cluster, "import", standard_input=records)
    assert result.returncode == 1
    assert "pass --replace" in result.stderr
    assert read_tables(writer, table) == {table.encode(): {b"old": b"1"}}
    assert import_text(records, replace=True).returncode == 0
    assert read_tables(writer, table) == {table.encode(): {b"new": b"2"}, f"{table}-b".encode(): {b"new": b"2"}}


def test_staged_imports_commit_together_or_not_at_all(shared_cluster, import_text, writer, name):
    first, second, overlapping, aborted = (
        import_text(f"table,key,value\nTABLE{suffix},k,v\n", stage=True).stdout.strip() for suffix in "abbc"
    )
    run_successfully(shared_cluster, "import", "--abort", aborted)
    assert "both have the table" in run_command(shared_cluster, "import", "--commit", second, overlapping).stderr
    assert run_command(shared_cluster, "import", "--commit", first, aborted).returncode == 1
    assert read_tables(writer, name) == {}

    writer.write("TABLE.CREATE", name + "b")
    assert "EXISTS" in run_command(shared_cluster, "import", "--commit", first, second).stderr
    report, repeated_report = (
        run_successfully(shared_cluster, "import", "--commit", first, second, replace=True) for _ in range(2)
    )
    assert "tables at position" in report
    # Without a history, the position of a commit is known only until the next checkpoint.
    assert repeated_report.split()[-3:] == report.split()[-3:] or "at or before position" in repeated_report
    assert read_tables(writer, name) == {(name + suffix).encode(): {b"k": b"v"} for suffix in "ab"}
    assert run_command(shared_cluster, "import", "--commit", first, overlapping, replace=True).returncode == 1
    assert "already committed" in run_command(shared_cluster, "import", "--abort", first).stderr


def test_a_sum_below_the_rows_gets_a_warning(import_text, name):
    assert (
        'line 3: the key "Total" looks like a sum'
        in import_text("id,n\n1,2\nTotal,2\n", table=name, key_column="id").stderr
    )


def test_import_and_export_need_their_rights_and_no_other(secure, tmp_path):
    secure.set_rights("shop2", "import export")
    secure.start_primary()
    path = write_shuffled_file(tmp_path / "rows", {b"shop1:a": {b"k": b"v"}})
    for command, arguments in [("import", [path]), ("export", [])]:
        result = run_command(secure.cluster, command, *arguments, **secure.get_client_options("shop1"))
        assert result.returncode == 1
        assert "NOPERM" in result.stderr
        output = run_successfully(secure.cluster, command, *arguments, **secure.get_client_options("shop2"))
    assert json.loads(output) == json.loads(path.read_text())
