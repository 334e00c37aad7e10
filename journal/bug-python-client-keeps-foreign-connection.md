# The Python client read from a node of another database

**Found by** an independent tester (a model) of the clients.

**Symptom.** A listed address passed to another database's node, the client connected while that node was starting, and later reads returned
the other database's rows.

**Cause.** A starting node reports the database id 0. The client accepted that, and never verified the connection again.

**Fix.** A connection whose node reports no database yet is closed and counts as a refusal.

**Test.** `test_connection_to_a_starting_node_of_another_database_is_not_kept` in `tests/integration/test_python_client_routing.py`.
