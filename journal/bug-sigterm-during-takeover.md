# SIGTERM during a takeover left a primary that never handed over

**Found by** an independent tester (a model) of the core.

**Symptom.** A candidate got SIGTERM after its takeover had begun. It became a primary that refused every write for its whole drain period: 13.6 s without a commit.

**Cause.** Only a node that was already the primary at the signal announced its shutdown, and its heartbeats kept the followers from taking over.

**Fix.** A node that becomes the primary while it drains announces its shutdown at once. Abandoning the takeover was rejected: after the claim, followers would wait for their timeout.

**Test.** `test_node_that_gets_sigterm_during_its_takeover_hands_over` in `tests/integration/test_switchover.py`.
