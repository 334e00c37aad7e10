# A forked child ended its parent's snapshot

**Found by** an independent tester (a model) of the clients.

**Symptom.** After `os.fork()` inside `with open_snapshot()` and `sys.exit()` in the child, the parent's snapshot read rows of two positions
without an error.

**Cause.** The child left the block and sent `SNAPSHOT.END` on the inherited socket. The client ignored the positions in a snapshot's
replies.

**Fix.** A child neither reads nor ends the snapshot. A reply with another position, `NOTABLE` included, raises `SnapshotLostError`.

**Test.** `test_forked_child_neither_uses_nor_ends_the_snapshot_of_its_parent` and `test_snapshot_rejects_a_reply_at_another_position` in
`tests/integration/test_python_client_sessions.py`.
