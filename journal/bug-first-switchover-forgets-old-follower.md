# The first switchover of an upgrade forgets a silent follower (open)

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A follower of 0.3.0 was paused under a primary of 0.3.0. After `PROMOTE` of a new node, `fstore status` printed `healthy`, and `fstore upgrade` raised the format.

**Cause.** A primary of 0.3.0 does not write the object `nodes`, from which a successor learns the followers.

**No fix was attempted.** Every candidate would have to poll an old primary for its followers.

**Test.** `tests/integration/test_upgrade_with_paused_follower.py`, an expected failure.
