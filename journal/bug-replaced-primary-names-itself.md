# A replaced primary without the store kept naming itself

**Found by.** An independent tester (a model) of the clients.

**Symptom.** While the former primary was partitioned from the store, every write of a Sentinel client took 10 s and was indeterminate. Two nodes passed `/readyz?role=primary`.

**Cause.** A primary learns of its successor only from the store.

**Fix.** A primary whose last proof is 5 s old, and which has lost a follower, names no primary in `SENTINEL`, fails `/readyz?role=primary`, and answers new writes with
`READONLY primary=unknown`, which moves established connections too. Staleness alone is not enough: in an outage of the whole store, clients must still find
the primary for cached reads. Routers compare terms, so their writes are unaffected.

An independent tester (a model) then found that `ROLE`, `HELLO` and Redis's fields of `INFO` still said `master`, and that a primary which never had a follower, or
had forgotten a lost one after 5 minutes, kept naming itself. These replies now show a replica without a master. A stale primary without followers names no primary either, but its
writes still wait for the store, as the manual promises for an outage. A lost follower counts until the next proof.

**Cost and limits.** If a follower fails during a store outage or in the 5 minutes before it, direct writes are refused from the fifth second instead of waiting for the store.
Sentinel does not find a single node from the fifth second of an outage. `TOPOLOGY` and `INFO`'s own `role` still report the former role, with its term.

**Followers without the store.** If all its followers have lost the store too and stay subscribed, the former primary sees an outage of the whole store. A node that starts meanwhile cannot verify it, so it
never counted as a follower, and its takeover went unnoticed. Now every subscriber that reads a later term sends `SuccessorReport` before it leaves, and the primary forwards that. A node that is 5 s
stale and has a report newer than its last proof names no primary. A false report, from a copy of the prefix, ends with the next proof.

**A partition at the takeover.** The report was sent once, on an open stream, so a former primary that was unreachable then never got it. The successor now repeats it every 2 to 3 s
while it is the primary, until a node at that address accepts a connection and does not answer as a primary. Repeating it in `LogSubscriber` failed, because the successor destroys that object.
`test_follower_without_the_store_does_not_name_a_primary_that_was_replaced_during_a_partition` shows it.

**Open.** If no node with the store is subscribed to it at the takeover, and its direct successor's report does not reach it, no message distinguishes the partition from an outage. Naming no primary in every outage would cut Sentinel clients off from cached reads.

**Tests.** `test_library_leaves_a_replaced_primary_that_has_lost_the_store` in `tests/clients/test_libraries.py`, and
`test_primary_with_all_its_followers_names_itself_during_a_store_outage` and `test_replaced_primary_that_never_had_a_follower_does_not_report_master` in `tests/clients/test_sentinel.py`.
`test_primary_that_is_replaced_by_a_node_which_could_not_verify_it_does_not_name_itself` covers the report.
`test_replaced_primary_whose_followers_have_all_lost_the_store_does_not_name_itself` is expected to fail.
