# A slow clock ends a lease early on a full store

**Found by** simulation seed 21057 with log nodes.

**Symptom.** A restarted node revoked an import 2.1 s after its lease of 2.5 s had begun, and deleted its pack. The import could no longer commit, so nothing was lost.

**Cause.** A full store cannot take the log record that ends a lease, so the collector judges a lease by the time in its segment. The primary's wall clock had jumped back by 7.4 s between
the commit on the log nodes and the segment's upload. The checker allows for a wrong clock only at the commit.

**Fix.** A lease counts from the later of the segment's time and its `Last-Modified`. Without that header, it counts from when the collector first read the change.

**Cost.** On a full store, one ranged GET for each changed lease, which ends up to 1 s later.

**Test.** `test_slow_clock_does_not_end_a_lease_on_a_full_store`.
