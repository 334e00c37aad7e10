# A node omitted `+switch-master` just after its start

**Found by** a run of `.ci/run` in a fresh clone.

**Symptom.** Under TSan, a subscriber of `test_subscribers_learn_of_a_new_primary` once got no message. The follower had been promoted 70 ms
after it had first reached the primary.

**Cause.** Only the monitor's sample, every 100 ms, updated `PrimaryWatch`, and only with a verified address. A subscriber gets no message for the
first address, so the same happened whenever the node had never reached the old primary.

**Fix.** A subscription and every reply that names the primary update the watch too, ordered by term. Until the first verification, the
old address is the one that the root records. A message's new address is still always verified.

**Cost.** None measured.

**Tests.** That test, with its original timing again, and `test_subscriber_learns_of_the_successor_of_a_primary_that_the_node_never_reached`.
