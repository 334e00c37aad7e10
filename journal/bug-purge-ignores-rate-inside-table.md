# A purge ignored `--rate` inside a table

**Found by** an independent tester (a model) of the operator's tools. With `--rate 1MiB`, the primary wrote 780 MiB in 31 s. A short `--timeout` failed with "no progress", and an interrupt did not stop the merge.

**Cause.** The tool admitted a whole table as one item, saw progress only at its end, and the primary kept a forced merge until it had finished.

**Fix.** `PURGE MERGE` takes `RATE`. Each request adds to the table's allowance, up to 3 s of the rate, and a step of the merge takes its inputs from that. So the merge pauses
without requests, and is cancelled after 30 s. A table whose own runs make the merge urgent is not paced. At its timeout, the tool checks in the catalog whether the base has changed.
Pacing by the tool alone was rejected, because a step has tens of MiB.

**Measured** once, with `--rate 1MiB` on a table of 200 MB: 10.3 MiB in 10 s. Before that came 59 MiB of a merge that was due anyway, and that wrote 112 MiB in 5 s without a purge.

**Cost.** A primary of 0.5.0 refuses `RATE`, and the tool then omits it. A cancelled merge starts again from the first key.

**Test.** `tests/integration/test_purge_rate.py`.

**Regression.** An independent tester (a model) found that a purge of 0.5.0 made no progress after an interrupted one. Its requests have no `RATE`, so they kept the merge alive without refilling its allowance.
Such a request now counts as the highest rate. Test: `test_released_tool_continues_an_interrupted_merge`.
