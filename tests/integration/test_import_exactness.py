"""An import reads a file exactly, or refuses it with the cause."""

import csv
import io
import json
import os
import random

import pytest

from harness.transfer import read_tables, run_command, run_successfully, start_command

POSTGRES_CSV = ("--format", "postgres-csv")
POSTGRES_TEXT = ("--format", "postgres-text")
FRAGMENTS = [
    "a",
    "B",
    "7",
    "é",
    "😀",
    " ",
    "  ",
    ",",
    ", ",
    ";",
    "; ",
    "|",
    "\t",
    "\t ",
    '"',
    '""',
    "\n",
    "\r",
    "\r\n",
    "\\",
    "\\N",
]


@pytest.fixture
def import_text(shared_cluster, tmp_path, name):
    def run_import(text, *arguments, key_column="sku"):
        (tmp_path / "input").write_bytes(text.encode())
        options = {"table": name, "key_column": key_column, "replace": True, "memory_limit": "96MiB"}
        return run_command(shared_cluster, "import", *arguments, tmp_path / "input", **options)

    return run_import


def read_json_rows(client, name):
    return {key.decode(): json.loads(value) for key, value in read_tables(client, name)[name.encode()].items()}


def generate_rows(generator):
    """Returns a header with the column `sku`, and rows with distinct keys."""

    def generate_text():
        return "".join(generator.choices(FRAGMENTS, k=generator.choice([0, 1, 1, 2, 5])))

    header = ["sku", *(f"c{generate_text()}{index}" for index in range(generator.choice([0, 1, 1, 2, 4])))]
    generator.shuffle(header)
    return header, [
        [generate_text() + (f"k{index}k{generate_text()}" if column == "sku" else "") for column in header]
        for index in range(generator.randint(1, 6))
    ]


def index_by_key(header, rows):
    return {row.pop("sku"): row for row in (dict(zip(header, cells, strict=True)) for cells in rows)}


@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("separator", ",;\t|")
def test_the_parser_agrees_with_the_csv_module(import_text, writer, name, separator, line_end):
    for seed in range(25):
        generator = random.Random(f"{separator}{line_end}{seed}")
        header, rows = generate_rows(generator)
        quoting = generator.choice([csv.QUOTE_MINIMAL, csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
        lines = []
        for row in [header, *rows]:
            # The writer quotes CR and LF only if its own line end has both.
            csv.writer(output := io.StringIO(), delimiter=separator, quoting=quoting).writerow(row)
            lines.append(output.getvalue().removesuffix("\r\n"))
        text = line_end.join(lines) + generator.choice([line_end, ""])
        read_header, *read_rows = csv.reader(io.StringIO(text, newline=""), delimiter=separator)
        result = import_text(generator.choice(["", "\ufeff"]) + text, "--format", "csv", "--keep-header-case")
        if result.returncode == 1 and len(header) == 1 and separator != ",":
            assert "quote" in result.stderr  # One column does not show its separator, so a comma needs quotes.
            continue
        assert result.returncode == 0, (text, result.stderr)
        assert read_json_rows(writer, name) == index_by_key(read_header, read_rows), repr(text)


@pytest.mark.parametrize("arguments", [POSTGRES_CSV, POSTGRES_TEXT])
def test_the_output_of_copy_is_read_exactly(import_text, writer, name, arguments):
    def encode_row(cells):
        if arguments == POSTGRES_TEXT:
            escapes = str.maketrans({"\\": "\\\\", "\n": "\\n", "\r": "\\r", "\t": "\\t"})
            return "\t".join("\\N" if cell is None else cell.translate(escapes) for cell in cells)
        return ",".join(
            '"' + cell.replace('"', '""') + '"' if cell == "" or set(cell or "") & set(',"\r\n') else cell or ""
            for cell in cells
        )

    for seed in range(50):
        generator = random.Random(seed)
        header, rows = generate_rows(generator)
        rows = [[None if not cell and generator.random() < 0.5 else cell for cell in row] for row in rows]
        text = "".join(encode_row(row) + "\n" for row in [header, *rows])
        result = import_text(text, *arguments, "--keep-header-case")
        assert result.returncode == 0, (text, result.stderr)
        assert read_json_rows(writer, name) == index_by_key(header, rows), repr(text)


@pytest.mark.parametrize(
    ("text", "arguments", "expected_rows"),
    [
        ('sku,"price, eur"\nA , 1\n', (), {"A ": {"price, eur": " 1"}}),
        ("sku, name,\nA, Mug,\n", (), {"A": {"name": "Mug"}}),
        ('sku,"price\n(eur)"\rA,1\r', (), {"A": {"price\n(eur)": "1"}}),
        ('5" nails\rsku,name\rA,"a\nb"\r', (), {"A": {"name": "a\nb"}}),
        ("sku\nA\nSKU\n", (), {"A": {}, "SKU": {}}),
        ("sku,name\nsku,Mug\n", (), {"sku": {"name": "Mug"}}),
        ("sku\nsale,\n\nsku;b\n \n", POSTGRES_TEXT, {"sale,": {}, "": {}, "sku;b": {}, " ": {}}),
    ],
)
def test_unusual_files_are_read_exactly(import_text, writer, name, text, arguments, expected_rows):
    result = import_text(text, *arguments)
    assert result.returncode == 0, result.stderr
    assert read_json_rows(writer, name) == expected_rows


@pytest.mark.parametrize("key_column", ["référence", "артикул", "κωδικός"])
def test_names_of_any_script_match_in_any_letter_case(import_text, writer, name, key_column):
    assert import_text(f"{key_column.upper()};name\nA;Mug\n", key_column=key_column).returncode == 0
    assert read_json_rows(writer, name) == {"A": {"name": "Mug"}}


@pytest.mark.parametrize(
    ("text", "arguments", "expected_message"),
    [
        ("\ufeffsku,name\nA,Mug\n\ufeffsku,name\n", (), "line 3: the row repeats the header"),
        ("\ufeffsku\nA\n\ufeffsku\n", (), "line 3: the row repeats the header"),
        ("sku,name \nA,Mug\nsku,name \n", (), "line 3: the row repeats the header"),
        ("sku,name\nA,Mug\nName,SKU\nCup,B\n", (), "line 3: the row repeats the header"),
        ("sku,name\nA,Mug\nsku,name\n", POSTGRES_CSV, "line 3: the row repeats the header"),
        ("sku,name\n ,Mug\n", (), 'the key column "sku" is blank'),
        ('{"sku":"","name":"Mug"}', (), 'the key column "sku" is blank'),
        ("sku,size,name\n , ,Mug\n", ("--key-column", "size"), "all key fields are blank"),
        ("sku\na\n\nb\n", POSTGRES_CSV, 'line 3: the column "sku" is NULL'),
        ("sku\n\\N\n", (), "--format postgres-text"),
        ("sku\nsale,\n", (), "needs quotes"),
        ("sku\tnote\nA\ta\\fb\n", (), "--format postgres-text"),
        ("sku\tnote\nA\ta\\.b\\nc\n", (), "--format postgres-text"),
        ('sku,a,b\nA,,x\nB,x,""\n', (), 'line 2: the column "a" has an empty cell without quotes'),
        ("sku,value\nA,\n", (), 'line 2: the column "value" has an empty cell without quotes'),
        ("sku\nA\rB", (), "the lines end partly in CR"),
        ("sku\nA\rB\n", POSTGRES_TEXT, "the line contains a CR"),
    ],
)
def test_ambiguous_files_are_refused(import_text, text, arguments, expected_message):
    result = import_text(text, *arguments)
    assert (result.returncode, expected_message in result.stderr) == (1, True), result.stderr


def test_a_resumed_import_repeats_the_refusal(import_text, tmp_path):
    notes = ["", *["x" * 1000] * 3000, '""']
    text = "sku,note\n" + "".join(f"{index},{note}\n" for index, note in enumerate(notes))
    for _ in range(2):
        result = import_text(text, "--resume-dir", tmp_path / "state")
        assert (result.returncode, "--format postgres-csv" in result.stderr) == (1, True), result.stderr


@pytest.mark.parametrize(("file_format", "expected_note"), [("csv", ""), ("postgres-csv", None)])
def test_a_cell_that_may_be_null_needs_a_format(import_text, writer, name, file_format, expected_note):
    text = "sku,note\nA,x\nB,\n"
    result = import_text(text)
    assert result.returncode == 1
    assert 'input line 3: the column "note" has an empty cell' in result.stderr
    assert f"--format {file_format} " in result.stderr
    assert import_text(text, "--format", file_format).returncode == 0
    assert read_json_rows(writer, name) == {"A": {"note": "x"}, "B": {"note": expected_note}}


@pytest.mark.parametrize(
    "text",
    [
        "sku,note\r\nA,\r\n",
        "\ufeffsku,note\nA,\n",
        "Products\nsku,note\nA,\n",
        "sku,note,\nA,,\n",
        "sku, note\nA,\n",
        "sku,Unit price\nA,\n",
    ],
)
def test_empty_cell_needs_a_format_whatever_the_header_looks_like(import_text, writer, name, text):
    result = import_text(text)
    assert (result.returncode, "--format postgres-csv" in result.stderr) == (1, True), result.stderr
    assert import_text(text, "--format", "csv").returncode == 0
    assert list(read_json_rows(writer, name)["A"].values()) == [""]


@pytest.mark.parametrize("text", ['sku,note\nA,""\n', "sku,note,\nA,x,\n,,\n", "sku,,note\nA,,x\n"])
def test_quoted_empty_cells_and_padding_need_no_format(import_text, text):
    result = import_text(text)
    assert (result.returncode, "postgres" in result.stderr) == (0, False), result.stderr


def test_the_memory_of_an_export_does_not_grow_as_the_rows_shrink(cluster, tmp_path):
    cluster.start_primary()
    (tmp_path / "input").write_text("key,value\n" + "".join(f"{index:x},\n" for index in range(1_000_000)))
    run_successfully(cluster, "import", tmp_path / "input", format="csv", table="t" * 250)
    os.mkfifo(tmp_path / "pipe")
    exporter = start_command(cluster, "export", output=tmp_path / "pipe", threads=2)
    with (tmp_path / "pipe").open("rb") as pipe:
        for _ in range(200):
            assert pipe.read(1 << 20)
        assert exporter.get_peak_resident_bytes() < 200 << 20
        exporter.kill()
