# One slow name lookup blocked all of a node's new connections

**Found by** a review for the router's bug of the same kind.

**Symptom.** While the lookup of a former primary's name hung, a follower did not connect to the new primary.

**Cause.** One thread resolved all addresses.

**Fix.** There are four threads, and the lookups of one address stay on one of them.

**Cost.** Three more threads. Four names that hang at once still block the others.

**Test.** `test_a_hung_lookup_does_not_block_connections_to_other_addresses`.
