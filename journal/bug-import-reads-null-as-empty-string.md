# An import silently read PostgreSQL's `NULL` as an empty string

**Symptom.** Without `--format`, the output of `COPY ... (FORMAT csv)` that had `NULL` but no `""` was imported with empty strings, and without a message.

**Cause.** `COPY` writes `NULL` as an unquoted empty cell, and spreadsheets write an empty cell in the same way. Only a file with both forms of empty cell was refused.

| Option | Result |
| --- | --- |
| Refuse every unquoted empty cell without `--format` | Chosen in the end. It was first rejected because ordinary spreadsheet files then need `--format csv`. |
| Read such cells as `null` | Rejected: it silently changes the values of ordinary files. |
| Import empty strings, and warn | Tried first, and replaced: a script does not read warnings, and the stored values were still wrong. |
| Refuse the cell if `COPY` could have written the header | Tried second, and replaced. A byte order mark, CRLF, a title or a space in a name counted as a spreadsheet's. But a server on Windows writes CRLF, an alias can have a space, and any editor adds the rest, so those files still lost their `NULL` silently. |

**Fix.** Without `--format`, every such cell is refused with a message that names both values. The test of the header and the bookkeeping of both forms of empty cell are gone.
The column `value` is no longer exempt: it cannot be `null`, but a `NULL` in it must not become an empty value unnoticed.

**Tests.** `test_a_cell_that_may_be_null_needs_a_format` and `test_empty_cell_needs_a_format_whatever_the_header_looks_like` in `tests/integration/test_import_exactness.py`.
