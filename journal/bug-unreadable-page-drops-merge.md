# One failed read could end a table's merge until its next write

**Found by** an independent tester (a model) who read the checkpoint builder. It was not shown on real processes: it needs a relocation during the load of a merge step, the eviction of the
relocated page, and a failed GET of it.

**Symptom.** The table left the merge backlog. A merge that `stored-bytes` had forced still counted as running, so it was never forced again, and deleted rows went on counting.

**Cause.** The builder removed the table from the backlog, and only a manifest with that table adds it again. A table without a further change is in no manifest.

**Fix.** The table stays in the backlog, which loads the step again and has its own delay for unreadable pages.

**Test.** `MergeStepTest.StepIsLoadedAgainIfARelocatedPageIsUnreadable`.
