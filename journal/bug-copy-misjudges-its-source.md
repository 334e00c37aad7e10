# `fstore copy` replaced another database's backup, or failed without need

**Found by** an independent tester (a model) of the operator's tools. The tests are in `tests/faults/test_copy_sources.py`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `--position` with the first position of a staging copy replaced the production backup | That state counted as one of the origin | It does so only until the copy has had a primary |
| An unfinished copy of a backup was refused once a primary had started on that backup | The claim named the origin | A claim of the source's initial state is accepted |
| The copy failed if the former primary ran as a follower, or could store no checkpoint | A reply to `PING` made the lease mandatory | Without a usable lease after `--retry-timeout`, it copies without one |
| `history --keep 0` failed if the former primary ran as a follower | It waited for any node that answered | It also asks for the `ROLE` |

**Cost.** The last case first waits for `--retry-timeout`. A copy without a lease fails if the collector overtakes it.

The same tester found [thinning after a lost segment](bug-thinning-after-lost-segment.md), [an undeliverable claim](bug-copy-blocked-by-earlier-run.md) and
[unneeded objects that failed a copy](bug-copy-needs-unneeded-objects.md).
