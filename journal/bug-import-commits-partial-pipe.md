# An import committed the partial output of a failed producer

**Found by** the manual's own warning; an independent tester (a model) reproduced it.

**Symptom.** The producer of a pipe was killed at a line end, and a table of 1,000 rows was replaced by 400.

**Cause.** The end of a pipe carries no exit status.

**First fix, in 0.4.0.** `--replace` stages input that is not a regular file, and exits with 1 and the `--commit` that completes it. It does not refuse at the
start, because a pipe's data may not be repeatable. The same doubt applies to a file that is still being written, so every import
compares the size and modification time of its files before it commits.

**Cost.** Scripts that pipe into `--replace` need `--stage` and `--commit`. Without `--replace`, a pipe still committed: that destroys no rows.

**Left open in 0.4.0.** Without `--replace`, the partial output of a failed producer is committed as new tables. No fix is possible in the importer: a producer that dies after record n and one whose complete
output is those n records give it the same bytes and the same end of file, and only the shell learns the exit status. It could only refuse every pipe, which the manual of 0.3.0 promises to
import, for a mistake that `TABLE.DROP` undoes. `--stage` and `--commit` let the shell decide.

**Second fix.** It was a wrong guess that new tables are harmless: readers take a partial table for the whole, and later writes to it make `TABLE.DROP` a loss.
Every import now stages a pipe, which removes the special case for `--replace`. Scripts that pipe into an import need `--stage` and `--commit`.

| Rejected option | Reason |
| --- | --- |
| A flag that commits a pipe in one step | It is passed before the producer's exit status exists, so scripts would add it and keep the bug. |
| A trailer record or an expected row count | `psql` and `zcat` write neither. |

**Tests.** `test_the_partial_output_of_a_failed_producer_is_not_committed`, `test_replace_stages_a_pipe_without_committing_it` and `test_a_file_that_is_still_being_written_is_not_committed` in
`tests/faults/test_transfer_completeness.py`.
