# A primary that served reads during its start exited on a transient 403

**Found by** an independent tester (a model) of takeovers.

**Symptom.** A primary restarted on a full store and served reads. It exited when the store denied access for 3 s, which a running node survives.

**Cause.** Such errors are fatal until the node has started, and only a completed takeover ended the start.

**Fix.** Its first proof of freshness does so, as for a follower.

**Open.** The same tester showed that such a node does not abandon a delayed claim, because it has no stream from the primary, and that `PROMOTE` checks only listings of `log/` before its claim.
No fix was tried. Both tests are expected to fail.

**Tests.** `tests/faults/test_starting_primary.py`, and `test_promotion_deposes_no_primary_while_listings_fail`.
