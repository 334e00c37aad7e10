# The Python feed stayed on a follower whose store was silent

**Found by** an independent tester (a model) of the Python client.

**Symptom.** `read_changes()` took 63 s, although two other nodes would have answered at once.

**Cause.** A node says that it is still reading the history whether or not that advances. The client then stayed on it, to spare other nodes the search.

**Fix.** The client tries the next node, as the router does. Each search continues between requests, so the rounds go on beyond `retry_timeout` while a node is searching.

A first version went through all nodes. A second tester showed that with five, each dropped its search before its next turn, so a search of 7 s took 40 s or more. Alternating between two fixed that, but took 63 s if both had lost the store.
Each round now has the first node and one of the others, in turn.

**Cost.** A search that takes over 5 s runs on further nodes, and one of 7 s returns after 10 s.

**Test.** `test_search_of_the_history_moves_to_another_node_or_outlasts_retry_timeout`, with a simulated refusal. The tester's script on real processes passes too.
