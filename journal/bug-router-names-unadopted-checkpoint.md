# The router named a checkpoint that the serving node had not adopted

**Found by.** A review (by a model) of the manual.

**Symptom.** A follower without the store follows the log through the stream and adopts nothing. After the primary failed, its
routed replies carried the higher `checkpoint_id` of an earlier reply. So did those of any follower that adopted a little later than another.

**Cause.** The router rewrote the id, so that it never decreased on a connection.

**Fix.** Replies are passed on unchanged. One with a lower id is discarded, like one with a lower position. The router learns each node's
checkpoint from its replies and from `TOPOLOGY`, and sends a read to a node that has adopted the connection's checkpoint. If there is none,
the read waits for its `WAIT` and gets `BEHIND`. Nodes of 0.3.0 do not report the id, and are tried again after 250 ms.

An earlier analysis had kept the rewriting, because the alternatives are an id that decreases and a refusal.

**Cost.** Between the adoptions of two followers, connections that have seen the newer checkpoint leave the slower one, and lose their affinity.
If every node with that checkpoint fails while the others cannot reach the store, those connections get `BEHIND` until the store returns; new
connections are served. If a store outage begins between two adoptions, they can use only the caches of the nodes that have adopted.

**Open.** An independent tester (a model) of the router showed that last cost: 16 of 24 reads of rows that another follower had cached got `UNAVAILABLE`
(`test_router_store_outage.py`, expected to fail). The router cannot fix it. The only node with the row has the older checkpoint and cannot adopt without the store,
so the reply would have a lower id or a rewritten one. The same tester found that a read was repeated only on a failing node that had the checkpoint; it
now waits up to 1 s for another node to adopt.

**Also open,** found by an independent tester (a model) of the roles; no fix was built. A root that is restored from its backup has a lower checkpoint id than clients
have seen. An open routed connection then gets `BEHIND` until the ids catch up or it reconnects (`test_restored_root_checkpoint_id.py`, expected to fail). The fix belongs in the
restoration, which must not reuse ids.

**Test.** `test_reply_names_a_checkpoint_that_the_serving_node_has_adopted`, `RouterCheckpointTest`. The former had expected the follower's lower id on the
same connection, which the audit and the simulation reject. It now requires a refusal there, and that id on a new connection.
