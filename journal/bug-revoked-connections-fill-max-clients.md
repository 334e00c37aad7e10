# Idle connections of a deleted user kept other users out

**Found by** an independent tester (a model) of earlier fixes.

**Symptom.** After the deletion of a user with `--max-clients` idle connections, nobody could connect to the node or the router.

**Cause.** A session notices a change of its user only with its next request, and was never listed as anonymous again.

**Fix, on nodes.** `ClientEntry` keeps a copy of the login, which the control loop refreshes after each reload of the users file.
A connection whose password is no longer valid is then evicted at the limit. Below the limit it stays open while it is idle, so its next request gets `NOAUTH`.

**Open, on routers.** A router has no users file, and learns of a revocation only from a node's reply. A fix needs a periodic `AUTH`
for each account, and has to allow for nodes whose files differ. It has not been attempted.

**Cost.** One pass over all connections for each reload.

**Test.** `test_connections_of_a_deleted_user_are_evicted_at_max_clients`, which is an expected failure for the router.
