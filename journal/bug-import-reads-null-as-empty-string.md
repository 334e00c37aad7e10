# An import silently read PostgreSQL's `NULL` as an empty string

**Symptom.** Without `--format`, the output of `COPY ... (FORMAT csv)` that had `NULL` but no `""` was imported with empty strings, and without a message.

**Cause.** `COPY` writes `NULL` as an unquoted empty cell, and spreadsheets write an empty cell in the same way. Only a file with both forms of empty cell was refused.

| Option | Result |
| --- | --- |
| Refuse every unquoted empty cell without `--format` | Rejected: it refuses ordinary spreadsheet files. The former expected failure demanded this or `null`. |
| Read such cells as `null` | Rejected: it silently changes the values of ordinary files. |
| Import empty strings, and warn | Tried first, and replaced: a script does not read warnings, and the stored values were still wrong. |
| Refuse the cell if `COPY` could have written the header | Chosen. |

**Fix.** `COPY` writes no byte order mark, title or padding, and LF line ends. A header with any of those differences, or with a name that is no identifier, is taken for a
spreadsheet's. LibreOffice on Linux can write the same bytes as `COPY`; such a file is ambiguous, and gets the refusal, which names both values of `--format`.
A server on Windows writes CRLF to a file, and an alias can have a space. Those files are still read as a spreadsheet's, and the manual asks for `--format`.
The column `value` is exempt, since a row's value cannot be `null`.

**Tests.** `test_a_cell_that_may_be_null_needs_a_format` and `test_empty_cell_of_a_spreadsheet_file_is_an_empty_string` in `tests/integration/test_import_exactness.py`.
