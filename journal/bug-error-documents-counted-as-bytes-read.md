# The store's error documents counted as bytes read

**Found by** the fault tests on MinIO.

**Symptom.** A follower that restarted with a full disk cache downloaded no pack, but reported 70 kB in `store_bytes_read_total`.

**Cause.** The counter included the body of every response. A starting node probes over 100 empty log slots for lost segments, and MinIO answers each
with an error document. The throttle on cache misses uses the same counter, and so took these bytes for pages.

**Fix.** Only successful responses count, as in the in-memory store. The probes still count in `store_requests_total`.

**Cost.** The counter no longer shows the traffic of error responses.

**Tests.** `test_killed_follower_reads_from_its_disk_and_a_second_follower_does_not_share_it` on MinIO, and `S3ClientTest.RoundTripsBodiesOfAnySize`.
