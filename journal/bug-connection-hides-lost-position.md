# An open connection read an earlier value after an accepted loss

**Found by** an independent tester (a model) of open leads.

**Symptom.** A connection to a follower read `paid`. That write was then accepted as lost, the follower reloaded, and the same connection read `open` without `DIVERGED`.

**Cause.** Only the position of `AFTER` was looked up in the position gaps, and not the connection's own.

**Fix.** A read checks both, and a write's position does not replace a lost one. The node closes the connection after that `DIVERGED`, since a pool would otherwise keep a connection that can serve no read.
A router's streams are exempt: they pass between clients, and the router names each client's position.

**Cost.** One more search of the gaps for the first read at a new position.

**Test.** `tests/faults/test_lost_connection_position.py`.
