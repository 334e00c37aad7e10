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

**Limit.** A rollback of the store adds no origin, so ids can still repeat after it. Ids that follow the clock, as positions do, would have only one value a second in 31 bits.

**Tests.** In `tests/faults/test_reused_names.py`.
