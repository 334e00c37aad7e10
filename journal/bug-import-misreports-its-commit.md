# An import lost or misreported its result

**Found by** an independent tester (a model) of the import.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a kill between the commit and the report, the same command advised `--replace`. | The journal was deleted before the result was printed. | The result is written first. A resumed import whose fingerprint differs names the commit and stops. |
| `--stage` exited with 0 although its id was not written. | Standard output was buffered, and never checked. | It fails, and aborts the import unless that is resumable. A committed import logs its result and exits with 0, so that nobody repeats it. |
| A repeated `--commit` printed "0 rows in 0 tables". | The list of tables had been collected. | It prints "the staged tables". |
| `--abort A B` left B open if A was committed. | It returned at the first committed import. | It aborts the others and names those that are committed. |

**Tests.** One for each in `tests/faults/test_transfer_completeness.py`.
