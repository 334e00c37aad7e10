# A pack that the store could not deliver stopped all checkpoints

**Found by** an independent tester (a model) of failover; the case of a primary without read access to packs was in the project's journal.

**Symptom.** After one flipped bit on MinIO's drive, or a truncated file of the page store, no checkpoint followed, and writes to every table were refused once the overlay was full.

**Cause.** Both stores close the connection instead of sending damaged bytes. The checkpointer took that for an outage, and retried the read of a run without limit. The merge backlog did the same, so the table kept its write limit.

**Fix.** No checkpoint needs a read: it can always write the new rows as another run. So damage and outage need not be told apart.

- A checkpoint gives up on a read after 5 s, plus 0.5 s for each MiB in flight if the read has not failed.
- `BackgroundReader` then retries those pages beside the checkpoints. Until they arrive, no checkpoint waits for their pack, and other reads of it share eight requests.
- A table whose merge has failed for 5 s loses its write limit. Its steps restart at one leaf and grow, and the limit returns when they have their full size.
- A sparse pack that is not delivered is skipped for one retention period, like a corrupt one.

**Cost.** One checkpoint is late for each undeliverable pack. After an outage, tables may have an extra run, and rewriting a pack may wait for one retention period. A primary that cannot read packs keeps its role, because it goes on committing and checkpointing.

**Tests.** `DamagedPackTest.Run*` and `TableWithUndeliverableBase*`. The simulation has the fault `make_pack_undeliverable`.
