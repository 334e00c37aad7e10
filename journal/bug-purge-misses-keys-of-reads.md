# A purge missed the keys that nodes had recorded from reads

**Found by** the project's own documents.

**Symptom.** After a purge, `SLOWLOG` still showed a purged key. A key that clients kept reading was stored again in the node's hot set.

**Cause.** The purge did not touch `SLOWLOG`, and the sampler took every requested key, whether or not its row existed.

**Fix.** `PURGE CACHE` empties the node's `SLOWLOG`. A get notes which of its rows are absent, and is sampled with the empty key for those.

**Cost.** One test per row of a get. A starting node still loads the index of a table that is read for absent rows, but not the leaves at which those reads end.

**Open.**

- The first key of a scan is sampled, since it need not be a row. A purge does not know the routers, so their `SLOWLOG` stays.
- Freed memory is not overwritten, and fstore cannot rewrite the logs that it has sent to stderr. Restarting a node clears the first.
- A copier only reads its source, and a rollback removes the record of a later disk. So nothing in the store names such a standby or disk: `--standby` and `--node` have to.

**Tests.** `tests/integration/test_purge_of_read_keys.py`. `tests/known_issues/test_purge_succeeds_with_remaining_copies.py` has the last item.
