# A session's write hid the loss of its earlier writes

**Found by** an independent tester (a model) of earlier leads. The case of stock clients was a documented limit.

**Symptom.** After an accepted loss, a Python session that stayed open wrote a row, and then read `None` for its lost row, without `DivergedError`. A stock client
that continued a session on a restored copy with a write could not learn of its missing writes at all.

**Cause.** A write carried no token, and its higher position replaced the session's. The supplied clients made a read before the first write, but only for a token from outside.

**Options.**

- Check on each new connection. Sessions share the pool's connections, and one to a router outlives the loss.
- Check with a read before each write. That doubles the round trips, and the loss can still fall between the two.
- Check after the write, in the same pipeline. The session would learn of the loss, but the write would have committed on top of it.
- A token on the write: `EXEC AFTER position`. It was chosen. `MULTI AFTER` would be dangerous, since an older node refuses it and then commits each command singly.

**Fix.** The sequencer refuses a token that is after its last record, in the gap of its own term, or in an earlier gap. That reply waits for a proof of the term, as every failed
write's does, so a deposed primary cannot refuse its successor's token. The Python client and `Session.php` send every write so, and their read before the first write is gone.
`read_changes()` had the same mistake, and now checks the position unless it equals the cursor.

**Cost.** A single write of the Python client is three commands in one round trip. Its first write with a token saves a round trip. The new clients need nodes and routers of 0.6.0.

**Test.** `tests/faults/test_session_tokens.py`.
