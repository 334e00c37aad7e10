# An import silently read PostgreSQL's `NULL` as an empty string

**Symptom.** Without `--format`, the output of `COPY ... (FORMAT csv)` that had `NULL` but no `""` was imported with empty strings, and without a message.

**Cause.** `COPY` writes `NULL` as an unquoted empty cell, and spreadsheets write an empty cell in the same way. Only a file with both forms of empty cell was refused.

| Option | Result |
| --- | --- |
| Refuse every unquoted empty cell without `--format` | Rejected: it refuses ordinary spreadsheet files. The former expected failure demanded this or `null`. |
| Read such cells as `null` | Rejected: it silently changes the values of ordinary files. |
| Infer the producer from the byte order mark, the line ends or the separator | Rejected: LibreOffice can write the same bytes as `COPY`. |
| Import empty strings, and warn | Chosen. |

**Fix.** One warning for each file names a line, a column and both values of `--format`. Threads parse a large file in parallel, so the line need not be the first.
Quoted empty cells, padding under no column name, blank rows and files with an export's column `encoding` get none.

**Tests.** `test_a_cell_that_may_be_null_gets_one_warning` and `test_quoted_empty_cells_and_padding_get_no_warning` in `tests/integration/test_import_exactness.py`.
