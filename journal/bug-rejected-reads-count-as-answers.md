# A primary whose GETs got status 400 was not replaced

**Found by** a review (a model's) of [the reports of failed reads](bug-unreadable-log-blocks-commits.md).

**Symptom.** A proxy answered the primary's GETs of packs with 400. Its reads got `UNAVAILABLE`, and a healthy follower did not take over.

**Cause.** Only transient errors and denied access counted as failures.

**Fix.** Every response that the client classifies as an invalid request counts too.

**Not changed.** A complete response with a damaged body still counts as an answer. The client cannot tell it from a damaged object, and neither can the follower's probe, so
every node would replace the previous one. Such reads fail their checksum.

**Test.** `test_primary_that_cannot_read_packs_is_replaced[400]` in `tests/faults/test_lasting_outages.py`.
