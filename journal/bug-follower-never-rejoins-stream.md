# With log nodes and a slow store, a restarted follower never caught up

**Found by** an independent tester (a model) of followers. Another one, of the log nodes, found the case of the full store.

**Symptom.** With PUTs of 600 ms and writes of 30 MiB/s, a follower answered `LOADING` after a restart, or `STALE` after a pause of 3 s, for as long as the writes lasted. A follower that started while the store refused PUTs served nothing.

**Cause.** With an open generation, only the stream proves freshness. The store was further behind than the primary's buffer of 32 MiB, and the follower ended the stream at each gap, so the two never met. On a full store, the primary's challenge failed, and all its replies were ignored.

**Fix.** `StreamApplier` queues the stream's segments while the store fills a gap or the overlay is full. Heartbeats and proofs go on. The queue takes 32 MiB plus what the overlay leaves free. Beyond that, it stops reading if it advances, and otherwise drops its oldest segments, which the store gets first. A larger buffer on the primary would have cost memory on the node that can least spare it, and would not have helped followers of an older primary.

The positions of an unverified primary now count if the members confirm that it commits on the generation in the follower's root. Its segments still do not, so the follower serves only once the store has the log up to those positions.

**Cost.** The queue's memory, while a follower catches up.

**Tests.** `tests/faults/test_stream_gaps.py`.
