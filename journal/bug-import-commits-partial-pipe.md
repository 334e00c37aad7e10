# `import --replace` committed the partial output of a failed producer

**Found by** the manual's own warning; an independent tester (a model) reproduced it.

**Symptom.** The producer of a pipe was killed at a line end, and a table of 1,000 rows was replaced by 400.

**Cause.** The end of a pipe carries no exit status.

**Fix.** `--replace` stages input that is not a regular file, and exits with 1 and the `--commit` that completes it. It does not refuse at the
start, because a pipe's data may not be repeatable. The same doubt applies to a file that is still being written, so every import
compares the size and modification time of its files before it commits.

**Cost.** Scripts that pipe into `--replace` need `--stage` and `--commit`. Without `--replace`, a pipe still commits: that destroys no rows.

**Open.** Without `--replace`, the partial output of a failed producer is committed as new tables. No fix is possible in the importer: a producer that dies after record n and one whose complete
output is those n records give it the same bytes and the same end of file, and only the shell learns the exit status. It could only refuse every pipe, which the manual of 0.3.0 promises to
import, for a mistake that `TABLE.DROP` undoes. `--stage` and `--commit` let the shell decide. The expected failure is `test_the_partial_output_of_a_failed_producer_is_not_committed`.

**Tests.** `test_replace_stages_a_pipe_without_committing_it` and `test_a_file_that_is_still_being_written_is_not_committed` in
`tests/faults/test_transfer_completeness.py`.
