# A slow clock ends a lease early on a full store

**Found by** simulation seed 21057 with log nodes. **It is open.**

**Symptom.** A restarted node revoked an import 2.1 s after its lease of 2.5 s had begun, and deleted its pack. The import could no longer commit, so nothing was lost.

**Cause.** A full store cannot take the log record that ends a lease, so the collector judges a lease by the time in its segment. The primary's wall clock had jumped back by 7.4 s between
the commit on the log nodes and the segment's upload. The checker allows for a wrong clock only at the commit.

**Options.** The segment's `Last-Modified` would not depend on a node's clock. The checker could also allow for the clock at the upload, as the collector's comment does. Neither was tried.

**Test.** `test_failing_seeds.py`.
