# A count that outlasts the retention gets UNAVAILABLE

**Found by** the project's own [review of leads](leads.md). **It is still open.**

**Symptom.** With `--retention 2s`, a count of 60 MB at 6 MiB/s got `UNAVAILABLE` after 2.2 s, while its table was updated.

**Cause.** A read uses the trees of one checkpoint. The primary deletes their packs one retention period after a merge has replaced them, and knows nothing of its followers' reads.

| Option | Verdict |
| --- | --- |
| Start again once, on the newest snapshot, after "not found" | Built and removed. The test still got `UNAVAILABLE`, and a count that always takes too long would fail twice as late. |
| A follower names its oldest checkpoint to the primary | Not built. A deposed or new primary must make the same decision about a pack, so this has to be a lease in the log. Any user who may read could then postpone a purge, and the recovery of a full store. |
| Move the count to each new checkpoint, and correct it by the rows that have changed ahead of it | Not built, and the most promising. It needs constant memory, but a lookup in the old trees for each changed row, so it slows every count of a busy table. |

Counting in ranges avoids the refusal. No answer is wrong.

**Test.** `tests/known_issues/test_long_count_outlasts_retention.py`, which is expected to fail.
