# A truncated `export > FILE` was imported

**Found by** an independent tester (a model) of the export.

**Symptom.** The disk filled at a record boundary. `import --replace` accepted the file, and left 4,096 of 20,000 rows.

**Cause.** Each write to standard output ended inside a record, but only a pipe takes a write whole or not at all.

**Fix.** If standard output is a regular file, the export writes a marker that is not UTF-8 in place of its first bytes, and overwrites it
after the rest is synced. Earlier versions refuse such a file too. SIGXFSZ is ignored, so `RLIMIT_FSIZE` gives an error with the cause.

**Rejected.** Truncating the file after an error covers neither a kill nor a power failure. A final record would break the programs that read or filter exports.

**Cost.** A redirected export waits for its file to be synced, and fails on a file that cannot be overwritten. A file that another
program writes from the export's pipe is as complete as that program's exit status says.

**Tests.** `test_a_redirected_export_that_ends_at_a_record_boundary_is_refused` and `test_an_import_reports_the_file_size_limit` in
`tests/faults/test_transfer_completeness.py`.
