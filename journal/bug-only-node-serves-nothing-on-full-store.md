# A restarted primary served no read while the store refused its takeover

**Found by** a review (a model's) of the full store's recovery.

**Symptom.** With 507 for all PUTs, or for those of the root, the only node stayed `LOADING` after a restart, although it could read everything.

**Cause.** A primary that takes over at its start has no `Follower`, so its first proof of freshness was the end of its takeover.

**Fix.** Once the takeover has lasted 5 s with a store error, the node proves its freshness from the store. Writes get `UNAVAILABLE`.

**Rejected.** Starting a `Follower` ends the startup, after which rejected credentials and a failed store check no longer end the process. Serving at once would report `serving` before an
ordinary start accepts writes.

**Cost.** The polls of a follower without its stream, until the takeover ends.

**Test.** `test_only_node_serves_reads_while_the_store_refuses_its_takeover` in `tests/faults/test_delayed_takeovers.py`.
