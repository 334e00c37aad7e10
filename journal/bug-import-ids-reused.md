# Import ids were issued again after a repair or a switch

**Found by** independent testers (models) of repairs and of the standby.

**Symptoms.** A repair discarded a staged import. Another job got the same id, and the first job's `--commit ID --replace` replaced live rows with that job's.
On a promoted standby, a new import got the names of packs that an interrupted resynchronization had left. A second standby copied those before the importer replaced them, and kept them.

**Cause.** Only `fstore copy` skipped ids. The copier also assumed that a pack's name and size determine its contents.

**Fix.** A primary issues table and lease ids from the range that the count of the root's origins selects. So a duplicate, a promoted standby and a repair with a loss skip ids as a copy does.
Raising the next id in the repair's checkpoint was rejected: the collector would take an import that begins in the surviving log for a closed one, and delete its packs.

At a commit, the copier lists the import's packs once more, and copies those whose entity tag has changed. It keeps a pack of an earlier run only if the source's has the same
directory checksum, and replaces a pack that differs.

**Cost.** Import ids jump by 4,194,304 at such an event. The copier sends one more listing for each import, and one small GET for each pack that it keeps.

**After a rollback.** That adds no origin, so ids repeated, and `--commit` of an old id committed another job's import. After term 1, a lease's id is now at least the seconds since 2026 plus the start of the origins' range.
The time is the log's, which is the earlier of the primary's and the store's. A value above 2^30 is ignored, so no clock exhausts the ids. Exports follow the same rule, which lets a purge pass the ids of discarded imports with one lease.

| Option | Verdict |
| --- | --- |
| A random jump in each term | It only makes a collision unlikely, and a purge would have to issue every skipped id. |
| A check value in the printed id | It changes the output of `--stage`, and leaves the reused pack names. |
| **One id a second** | Chosen. 31 bits allow no finer clock. |

**Cost.** The ids of tables that are created after such a lease take 7 bytes in a log record, instead of 4.

**Limit.** Ids run ahead of the clock if leases begin more often than every 2 s, or after both clocks were ahead. An independent tester (a model) showed why it is not 1 s: a table that is created between two leases takes the id between them. A rollback before the clock has caught up can still repeat one.

**Tests.** In `tests/faults/test_reused_names.py`.
