# Two short outages of the whole store deposed a healthy primary

**Found by** an independent tester (a model) of [the replacement of a primary that cannot read](bug-unreadable-log-blocks-commits.md), which caused it.

**Symptom.** After an outage of 4 s, 8 s without a read of a pack, and another outage of 0.5 s, a follower took over.

**Cause.** Only a successful read ends a reported failure. The follower took both outages for one failure, during which its own probes had succeeded.

**Fix.** A pause of three failover timeouts between the primary's failures restarts the period. The pause counts from the end of an attempt. At first it counted from its start, and another
independent tester (a model) showed that a primary whose GETs hang was then never replaced (`tests/faults/test_hanging_directory_reads.py`).

**Cost.** A primary that cannot read a directory is replaced only while it keeps trying.

**Test.** `test_two_outages_of_the_whole_store_cause_no_takeover` in `tests/faults/test_failing_reads.py`.
