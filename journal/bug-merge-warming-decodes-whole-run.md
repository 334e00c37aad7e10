# Warming a merge step decoded the rest of its runs

**Found by** an independent tester (a model) of the table engine.

**Symptom.** After a burst of appended rows had left 900 MiB of runs, a client counted them twice a second. A follower with `--memory-cache 512MiB` rose to 1,345 MiB when the merge reached those rows.

**Cause.** The last leaf of a step that appends to its target has no upper key. `MergeWarmer` took that for the step's range, pinned a decoded copy of every cached leaf of the sources up to the end of the table,
and built one page of all their rows.

**Fix.** The range of the last leaf ends where one source alone has more leaves than a page can hold. Putting the step's end key into the page list would have changed a stored format.

**Test.** `MergeWarmerTest.StepThatAppendsRowsDecodesOnlyItsPartOfTheSource` counts the decoded leaves. It replaces the tester's script, which needs 3.6 GB of rows, and now peaks at 351 MiB.
