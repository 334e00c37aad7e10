# A replaced primary without the store kept naming itself

**Found by.** An independent tester (a model) of the clients.

**Symptom.** While the former primary was partitioned from the store, every write of a Sentinel client took 10 s and was indeterminate. Two nodes passed `/readyz?role=primary`.

**Cause.** A primary learns of its successor only from the store.

**Fix.** A primary whose last proof is 5 s old, and which has lost a follower, names no primary in `SENTINEL`, fails `/readyz?role=primary`, and answers new writes with
`READONLY primary=unknown`, which moves established connections too. Staleness alone is not enough: in an outage of the whole store, clients must still find
the primary for cached reads. Routers compare terms, so their writes are unaffected.

**Cost and limits.** If a follower fails during a store outage or in the 5 minutes before it, direct writes are refused from the fifth second instead of waiting for the store.
`ROLE` and `INFO` still report the former role. A follower that has lost the store too, and stays subscribed, still names the former primary.

**Tests.** `test_library_leaves_a_replaced_primary_that_has_lost_the_store` in `tests/clients/test_libraries.py`, and
`test_primary_with_all_its_followers_names_itself_during_a_store_outage` in `tests/clients/test_sentinel.py`.
