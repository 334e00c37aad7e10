# A full store deleted history inside the window

**Found by** the project's own journal, and reproduced by independent testers (models) of the known issues and of failover.

**Symptom.** A quota that counted deletions 30 s late cost the whole history within 3 s. A restore that filled the store deleted the state
that it was restoring. A MinIO bucket whose history was mostly packs stayed full for good.

**Cause.** By design, the primary gave up the oldest kept checkpoint for each second of refused PUTs. If the root was refused too, the
collector deleted the history's log, but never its packs.

**Fix.** Both deletions are gone, and a full store refuses writes at once. `collect_garbage_when_store_is_full()` frees space without a PUT. It
runs a second garbage collector on the stored root, and tells it what the next root would release: the history *outside* the window. A
primary and a candidate run it with the stored window, and `fstore history --keep` with the new one while its own PUTs are refused.

A refused root update may already have thinned the checkpoint at which the new window starts, which would leave only a deleted predecessor.
The collector therefore also spares the checkpoints within one widest gap before the window.

**Cost.** Availability: writes stay refused until an operator adds space or shortens the window, or enough history expires. Before,
they went on at the price of the history. While the store is full, the primary reads the catalog and lists all packs again after every two retention periods in which
the root changed.

**Limits.** On a store that refuses the root, deletion precedes the root that records it.

- If `--keep` is killed or times out in between, the root lists checkpoints whose objects are gone until the command is repeated. Reading them fails with an error.
  `fstore history` listed them too, which an independent tester (a model) found. It now omits the oldest checkpoints whose first segments are deleted, for two GETs each
  (`test_history_lists_no_deleted_position_after_an_interrupted_keep`).
  The same holds for expired checkpoints if the window is raised before any primary has stored a root.
- The spared gap is capped at the new window, or a window of seconds would free nothing. With a window below 5 minutes, a concurrent thinning could thus make
  the states of that one window unreadable. But thinning joins only checkpoints within one interval of each other, which takes an import. The collector now also spares those that are that close to the window's second checkpoint.
  That delays their deletion by at most the new window, and only after imports (`test_keep_on_a_full_store_spares_what_a_concurrent_thinning_needs`, `ShortWindowSparesThePredecessorOfAStartThatMayBeThinned`).
- The tool does not know the nodes' `--retention`, and waits 1 s. A snapshot of an earlier checkpoint can be refused a page.

**Tests.** `HistoryTest.FullStoreRefusesWritesAndKeepsTheHistory`, `HistoryOnFullStoreTest` and `tests/integration/test_history_window.py`. They replace the
tests of the old behavior. The simulation's `history`, `history-window` and `restore` checks no longer exempt a full store for anything inside the window.
