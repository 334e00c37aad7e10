# The router names a checkpoint that the serving node has not adopted

**Found by.** A review (by a model) of the manual.

**Symptom.** A follower without the store follows the log through the stream and adopts nothing. After the primary fails, its
routed replies carry the higher `checkpoint_id` of an earlier reply.

**Cause.** The router raises the id, so that it never decreases on a connection.

**Fix.** None is possible without breaking another promise. In that situation no live node has the checkpoint, so the router can
pass on the node's id, which decreases; refuse reads that the node can serve; or raise the id. The raised id is no wrong answer:
that checkpoint is not beyond the reply's position, and the result is exactly that checkpoint plus the log up to the position.

**Cost.** The id says nothing about one node's adoption; its `INFO` does.

**Test.** `test_checkpoint_id_of_a_failed_node_describes_the_state_of_another` reproduces it, and compares the reply with that of
the node that had adopted the checkpoint.
