# Checkpoints and adoptions exceeded the memory bound

**Found by** independent testers (models) of the storage engine and the server.

**Symptom.** With `--memory-cache 512MiB`, a follower reached 1.6 GiB in one adoption, and 1.2 GiB with a million truncations of one table. A primary reached 2.1 GiB with 560,000 tiny tables, and 2.9 GiB with a damaged table.

**Cause.** An adoption fetched all new pages in one call, which pins them until the last arrives. A merge step counted only its pages. The runs of a table that cannot merge absorbed each other without limit. Each truncation logged two operations.

**Fix.**

- An adoption fetches 32 MiB at a time, relocated and interior pages too.
- A merge step counts as at least 4 KiB, and starts only when a request is free.
- An update absorbs at most 64 MiB of runs. A follower of another version fetches the pages where that differs.
- A transaction logs no truncation of a table that it has created and left empty.

**Cost.** A damaged table gains a run for every 30 to 60 MiB. A large adoption takes more rounds of requests.

**Tests.** `FollowerFetchesTheLargeRunOfADamagedTableInBoundedBatches`, `MergeBacklogLoadsFewTinyTablesAtATime`, `UpdateOfTableThatCannotMergeReadsBoundedBytes` and `LogsNoTruncationOfATableThatTheTransactionHasLeftEmpty`.
