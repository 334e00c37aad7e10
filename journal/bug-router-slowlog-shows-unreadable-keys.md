# The router's `SLOWLOG` showed keys after the right to them was revoked

**Symptom.** A user who could no longer read a table still saw the keys of its earlier slow reads. Found by an independent tester (a model) of rights and limits.

**Cause.** The router knows no user's rights, and matched entries by the user's name.

**Fix.** A router with users records no keys. Asking a node about each entry's table would make `SLOWLOG` depend on the nodes, which are slow when it is needed. The table's name, which that user has sent, remains.

**Test.** `test_slow_log_of_a_router_with_users_has_no_keys` in tests/integration/test_router_links.py.
