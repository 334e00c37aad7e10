# An import lost or misreported its result

**Found by** an independent tester (a model) of the import.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a kill between the commit and the report, the same command advised `--replace`. | The journal was deleted before the result was printed. | The result is written first. A resumed import whose fingerprint differs names the commit and stops. |
| `--stage` exited with 0 although its id was not written. | Standard output was buffered, and never checked. | It fails, and aborts the import unless that is resumable. A committed import logs its result and exits with 0, so that nobody repeats it. |
| A repeated `--commit` printed "0 rows in 0 tables". | The list of tables had been collected. | It prints "the staged tables". |
| `--abort A B` left B open if A was committed. | It returned at the first committed import. | It aborts the others and names those that are committed. |

**Tests.** One for each in `tests/faults/test_transfer_completeness.py`.

**The position of a repeated commit.** A repeated `--commit` or a resumed import printed "at or before" the end of the log, so restoring the position
before that undid nothing. A lease does not record its commit's position. The tool now bisects the kept checkpoints for the last one in which the import is
open, and reads the log from there. Storing the position in the lease was rejected, because it would change the write path and help only in format 4. Without a
history there is nothing to undo, and the text stays. `test_a_repeated_commit_can_be_undone` and `test_repeated_commits_print_the_position_of_the_first` in
`tests/faults/test_tool_reports.py` show it.
