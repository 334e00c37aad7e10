# `PROMOTE` stopped all writes while the store's listings failed

**Found by** an independent tester (a model) of the core.

**Symptom.** With 503 for every LIST, `PROMOTE` deposed a healthy primary, and the candidate could not finish its takeover.

**Cause.** A takeover lists the log after its claim. Before the claim, a candidate read the log from the store only if its stream was not fresh.

**Fix.** Such a candidate lists the directory of the next term, beside its read of the catalog, and `PROMOTE` gets `UNAVAILABLE` if that fails. The current term's directory would be slow on MinIO.

**Cost.** One LIST for each takeover from a connected primary.

**Test.** `test_promotion_deposes_no_primary_while_listings_fail` in `tests/faults/test_slow_listings.py`.

**Review.** An independent tester (a model) found that the listing also ran while writes were suspended: after SIGTERM, and after a claim had lost to a checkpoint. With slow listings, planned
switchovers then failed writes. Listing only in the first attempt of a promotion let a follower depose a primary that could not checkpoint but still took writes. The
listing is now skipped exactly while the primary has suspended its writes (`test_successor_of_a_stopping_primary_claims_its_term_without_a_listing`).
