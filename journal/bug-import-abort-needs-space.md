# An import could not be aborted on a store that refuses every PUT

**Found by** an independent tester (a model) of imports.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `fstore import --abort` failed | The tool verifies the primary by a challenge, which is a PUT, and so is the record of the abort | It then [revokes](bug-ended-lease-keeps-store-full.md) the import itself, confirms in the log that the lease is open and has markers, and deletes the packs |
| The packs of an abandoned import stayed if a commit had been refused | Its commit marker prevented every revocation | The marker's name has the term. A primary that has sequenced the lease's end without a commit ignores the markers up to its own term |

**Cost.** The abort first waits for `--retry-timeout`, and needs the permission to delete below `history/` and `packs/`. A revocation takes three listings instead of a GET and one listing.

**Open.** Before stored format 4, both still need space. A primary of 0.3.0 can take over at any time, ignores the markers, and commits after a listing, while a deletion may be in flight. Only
a PUT of the root or the log excludes that. After an attempted commit, the tool cannot know that it was refused, so the packs stay until the lease expires under a running primary.

**Tests.** `test_abort_*` in `test_history_window.py`, `FullStoreLeaseTest.ImportThatExpiresAfterARefusedCommitFreesSpaceWithoutAPut` and `PrimaryKeepsThePacksOfItsRefusedCommitSegment`.
