# One false "not found" was taken for proof

**Found by** an independent tester (a model) of the core, in runs in which the store answered GETs with a false 404.

**Symptom.** A follower never took over until it was restarted. A starting node exited and advised `fstore repair`. An import was refused as "discarded" and lost its uploads. Exports and restores ended with a false explanation.

**Cause.** Only the log's readers and the reader of the purge deadlines confirmed an absence. The store check confirmed a miss with its next trials, milliseconds later, and every violation was permanent.

**Fix.** `read_or_confirm_absence()` returns `kNotFound` only if a listing omits the key. Otherwise it reads again, and then fails with `kUnavailable`, which callers retry.
Besides the reported reads, a search for `kNotFound` found these:

| Read | Effect of a false reply, from the code |
| --- | --- |
| Manifests and catalog shards | A tool ended, or a root was refused as outdated. |
| The root, for 3 s | A running node exited. This one has a test. |
| The next manifest, on a full store | History inside the window could be deleted. |
| The first segment of a kept checkpoint | Thinning ended for that term. |
| The held pack list | An aborted import's packs were held for a window. |
| `nodes` and `members` | A purge could succeed without erasing a disk cache. |
| The input of a merge | The compaction paused for one retention period. |
| An import's token and contents, and the source of a copy | The tool failed. |

The store check's object is listed even by a store that caches absence, so time decides there: a miss is a violation only if it recurs after 3 s. The check is then repeated every 2 s until it passes.
A starting node also exits for a corrupt root only if ranged reads return the same bytes.

Confirming in the S3 client was rejected: the log's readers poll absent slots, and each poll would cost a listing.

A later tester found that `fstore inspect --verify` still reported such an object as missing. `check_object()`, which repairs and purges use too, now reads a listed object six times, as it does a corrupt one.
Failing with `kUnavailable` after that was tried first. A purge then stopped at a pack that it must rewrite, and a repair could not have passed an object that the store lists for ever.

**Cost.** One listing for each of these reads of an absent object. `fstore primary` takes 3 s longer to refuse a store without read-after-write consistency.

**Tests.** `tests/faults/test_false_not_found.py` for the reported cases, and `ConfirmedReadTest`. The other reads in the table have no tests of their own.
