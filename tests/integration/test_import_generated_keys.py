"""`fstore import --generate-keys`, for files in which no set of columns is unique."""

import json

import pytest

from harness.transfer import read_tables, run_command

HEADER, ROWS = "Order,SKU,Quantity\n", "1001,MUG,1\n1001,MUG,1\n1002,POT,2\n"
MUG, POT = (
    {"order": order, "sku": sku, "quantity": count}
    for order, sku, count in [("1001", "MUG", "1"), ("1002", "POT", "2")]
)


@pytest.fixture
def import_files(shared_cluster, writer, name, tmp_path):
    def run_import(texts, *arguments):
        """Returns the rows, or the error output."""
        paths = [tmp_path / f"lines-{index}" for index in range(len(texts))]
        for path, text in zip(paths, texts, strict=True):
            path.write_text(text)
        result = run_command(shared_cluster, "import", *paths, "--table", name, *arguments)
        if result.returncode != 0:
            return result.stderr
        return {key.decode(): json.loads(value) for key, value in read_tables(writer, name)[name.encode()].items()}

    return run_import


@pytest.mark.parametrize(
    ("text", "first_line"),
    [
        (HEADER + ROWS, 2),
        ((HEADER + ROWS).replace(",", ";"), 2),
        ("Order lines\n\n" + HEADER + ROWS, 4),
        ("Order lines,,\n,,\n" + HEADER + ROWS, 4),
        ("".join(json.dumps(row) + "\n" for row in (MUG, MUG, POT)), 1),
    ],
    ids=["plain", "semicolons", "title", "padded-title", "jsonl"],
)
def test_key_is_the_line_number(import_files, text, first_line):
    expected = {f"{first_line + index:012}": row for index, row in enumerate([MUG, MUG, POT])}
    assert import_files([text], "--generate-keys") == expected


def test_key_columns_and_the_file_precede_the_line_number(import_files):
    assert "pass --generate-keys" in import_files([HEADER + ROWS], "--key-column", "order")
    rows = import_files([HEADER + ROWS, HEADER + "1001,TEA,3\n"], "--key-column", "order", "--generate-keys")
    assert [(key, row["sku"]) for key, row in rows.items()] == [
        ("1001:0000001-000000000002", "MUG"),
        ("1001:0000001-000000000003", "MUG"),
        ("1001:0000002-000000000002", "TEA"),
        ("1002:0000001-000000000004", "POT"),
    ]


@pytest.mark.parametrize(
    ("text", "cause"), [(ROWS, "is a number"), (HEADER + ROWS + HEADER, "repeats the header"), (",,\n", "is a header")]
)
def test_file_without_exactly_one_header_is_refused(import_files, text, cause):
    assert cause in import_files([text], "--generate-keys")


def test_key_beyond_the_limit_is_refused(import_files):
    assert "generated key has 4103 bytes" in import_files(
        ["id,n\n" + "k" * 4090 + ",1\n"], "--key-column", "id", "--generate-keys"
    )
