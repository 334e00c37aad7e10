# `fstore copy --position` failed on lost objects that the state does not need

**Found by** independent testers (models) of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| It failed on a lost pack of a table that was dropped before the position | The copy leaves the release of dropped tables to its first primary, and so has their packs | After an unreadable pack, it walks the interior pages of the remaining tables, omits the packs that they do not reference, and copies again |
| The command that the error about a lost segment names failed, if the loss began before the newest checkpoint | With a history, replay always started at a kept checkpoint | If that replay fails, a position from the newest checkpoint on is taken from that checkpoint |

Both are fallbacks. Always walking would read every interior page in each run. Always starting at the newest checkpoint would no longer recover a database in which that is damaged.
The run does not delete the omitted packs from `--to`, because a later run whose source is readable again needs their names.

**Cost.** Only after such a failure: the walk, and the packs that the first attempt had copied.

**Tests.** `test_copy_of_a_position_*` and `test_copy_without_the_lost_pack_of_a_dropped_table_has_all_other_rows`.
