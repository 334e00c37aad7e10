# `PROMOTE` stopped all writes while the store's listings failed

**Found by** an independent tester (a model) of the core.

**Symptom.** With 503 for every LIST, `PROMOTE` deposed a healthy primary, and the candidate could not finish its takeover.

**Cause.** A takeover lists the log after its claim. Before the claim, a candidate read the log from the store only if its stream was not fresh.

**Fix.** Such a candidate lists the directory of the next term, beside its read of the catalog, and `PROMOTE` gets `UNAVAILABLE` if that fails. The current term's directory would be slow on MinIO.

**Cost.** One LIST for each takeover from a connected primary.

**Test.** `test_promotion_deposes_no_primary_while_listings_fail` in `tests/faults/test_slow_listings.py`.
