# A routed client inherited the share of the overlay that another had used up

**Found by** an independent tester (a model) of the router.

**Symptom.** While checkpoints stalled and a loader had filled its share, other clients' single rows waited for 9.5 s and were refused. Direct ones committed at once.

**Cause.** The primary divides the overlay and a table's write credits by the id of a session. A stream kept its id when the router passed it to another client, and a client got another id on each stream.

**Fix.** The frames `kOpen` and `kRebind` carry an id of the router's client, with a random offset for each router thread. The node submits writes under that id. Memory is still charged to the stream, which holds it.

**Cost.** 8 bytes for each use of a stream. Nodes of 0.5.0 ignore them, and the streams of a router of 0.5.0 keep their own ids.

**Test.** `LinkSessionTest.WritesAreChargedToTheRoutedClientOnAnyStream`.
