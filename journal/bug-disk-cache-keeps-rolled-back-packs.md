# A disk cache counted the packs of a rolled-back history

**Found by** the work on [duplicates](bug-duplicate-passes-for-original.md).

**Symptom.** After a rollback of the store, a node that kept its `--cache-dir` reported full coverage. Its reads then failed their checksums, and went to the store. No answer was wrong.

**Cause.** The new history uses the same terms, and so the same pack ids, and a disk trusts a pack by its id.

| Option | Verdict |
| --- | --- |
| Random pack serials | The collector derives ages from them, and an import's size limit needs all of them. |
| Store each pack's ETag in its record | It changes the format of the disk, and each start would have to list all packs. |
| Compare every pack with the store at each start, as a purge does | One GET for each pack: 500,000 at 4 TB. |
| **Compare the newest one** | Chosen. Histories diverge at the start of a term, so if the newest live pack is this history's, so are the older ones. |

**Fix.** Once it has the catalog, a restarted disk compares the last pages of its newest live pack with that pack's directory in the store, and likewise for the newest import. If one differs, it compares all packs.
It removes the newer packs that the catalog lacks at once, since a later checkpoint may reuse their ids. Until then, but for at most a second, it reports no coverage.

**Cost.** Up to two GETs and two disk reads of 256 KiB at a start. A disk that has only checkpoint packs of term 1 makes none.

**Limits.** After a rollback, a large disk overstates its coverage while it compares the rest. If the store fails that first GET, outdated packs stay until a read finds them, as before.

**Test.** `test_disk_cache_is_not_warm_with_the_packs_of_a_store_that_was_rolled_back` in `tests/integration/test_duplicated_prefix.py`.
