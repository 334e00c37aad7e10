# One false "not found" made a healthy primary look foreign

**Found by** an independent tester (a model) of takeovers.

**Symptom.** After one false 404 for a challenge object, a starting `fstore primary` deposed the running one, in both modes of the log. `fstore status` reported that the primary used another store.

**Cause.** Both sides of a challenge took one "not found" for proof of another store. The peer cache shares that code, and then ignored the peer until its restart.

**Fix.** The object is absent only if a listing omits it too. If it is listed, the challenge has no result, and the caller sends a new one. A second GET, as in `read_or_confirm_absence()`, would give a replicated
bucket more time to pass as the same store.

**Cost.** One listing for each rejected node. A bucket of the same name whose replication is about as quick as a GET gets further attempts to pass as the original: in one run each, 6 of 6 of its followers trusted
the original, against 4 of 6 before. That belongs to the known issue of duplicates with the same bucket and prefix.

**Test.** `test_false_not_found_of_a_challenge_does_not_make_the_primary_foreign`, for each side.
