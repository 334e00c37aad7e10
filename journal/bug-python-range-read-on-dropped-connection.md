# A Python scan waited 10 minutes on a dropped connection

**Found by** a developer (a model) of the clients, as a cost of the longer timeout of range reads.

**Symptom.** If the network silently dropped the connection during a scan or count, the client waited for `MAX_RANGE_READ_S`.

**Cause.** It probed the node on another connection, which worked.

**Fix.** Read connections use TCP keepalive, which fails them shortly after `wait` plus `read_timeout`. That costs one probe per idle
connection and second with the defaults.

**Test.** `test_range_read_leaves_a_connection_that_the_network_drops_during_the_read` in
`tests/integration/test_python_client_availability.py`.
