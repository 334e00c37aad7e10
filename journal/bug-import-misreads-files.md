# The import misread or refused ordinary files

**Found by** an independent tester (a model) of the import. Those marked * were found while fixing them, by reading or by the comparison with Python's `csv`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The header `sku,"price, eur"` made it trim every cell. | Padding was counted inside quotes too. | Only separators outside quotes and before the last name count. |
| A repeated command with `--resume-dir` accepted a refused PostgreSQL file. | Sorted chunks were not parsed again, so the parser lacked their empty cells. | Every chunk is parsed; only the sort is skipped. |
| A second header became a row if it had a byte order mark, a space or another order*. | Raw cells were compared with trimmed names. | Both are normalized. The PostgreSQL formats have the check too, except with one column. |
| PostgreSQL files with one column lost rows or changed keys. | The separator defaulted to the comma, empty lines were skipped, and a later row could pass for the header*. | The text format reads its own header and defaults to the tab. An empty line is a row. The first header counts. |
| One column `sale,` gave the key `sale`*. | Blank cells after the last column are allowed. | Not if the header shows no separator. |
| A last line `a` CR `b` lost `b`*. | The reader stopped at the first row end. | It finishes the input, which refuses the mixed line ends. |
| A key of spaces was imported. | Only the empty key was refused. | So is a blank one, except in records as exports write them. |
| Escapes of the PostgreSQL text format went undetected. | Only a cell's first backslash was examined, for four of seven escapes. | All are. |
| `RÉFÉRENCE` did not match `référence`; a line break in a name hid CR line ends. | ASCII case folding; the first break decided, even in quotes. | The C library's `C.UTF-8` folding; the first break outside quotes. |

**`NULL` in a CSV file without `--format`.** A file is now also refused if `""` and an unquoted empty cell are in different columns. For a file without `""`, no fix is
possible: `COPY` writes the row (`A`, `NULL`) as `A,`, and a spreadsheet writes (`A`, empty) as the same bytes. Refusing that would refuse every file with an empty cell.

**Cost.** A resumed import parses all of its input, and one that 0.3.0 began sorts it again. More ambiguous files need `--format csv`.

**Tests.** `tests/integration/test_import_exactness.py`, with seeded files from Python's `csv` and from a model of `COPY`.
