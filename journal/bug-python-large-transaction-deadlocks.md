# The Python client deadlocked on a transaction within the limits

**Found by** an independent tester (a model) of the clients.

**Symptom.** A transaction of 1,040,000 operations and 63 MB of arguments never committed, on a node or a router, and ended in `IndeterminateError`.

**Cause.** The client sent all commands before it read a reply. The `QUEUED` replies filled the socket, and a server receives only 64 MiB more from such a connection. The limit of a
transaction counts arguments, not their encoding, so the rest was larger.

**Fix.** The client reads the replies after every 4,096 commands. It still encodes all commands first, so an invalid argument sends nothing.

**Cost.** One round trip for each 4,096 commands.

**Test.** `test_transaction_near_both_limits_commits` in `tests/integration/test_python_client.py`. Without the fix its node case failed; whether the router case does depends on the socket buffers.
