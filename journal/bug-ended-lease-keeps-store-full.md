# A store that filled during an import or export stayed full

**Found by** independent testers (models) of imports and of failover.

**Symptom.** Nearly all of the store was the garbage of an aborted import or an ended export, and every write was refused, also after a restart. On a
MinIO bucket over its quota, an abandoned import never expired.

**Cause.** The collector learned of a lease's end only from a published checkpoint, which did not fit. MinIO refuses even the segment with the expiry.

**Fix.** The [collector of a full store](bug-full-store-deletes-history.md) replays the log after the checkpoint, and releases the leases that have ended there. It
also releases one whose end the primary has sequenced, or whose last logged change is older than its duration.

The last two are not in the log, so a later primary still takes the import for open. Its listing of the packs is no protection: the deletions may be in flight. A
deadline is none either, since the deleting node may be paused. Two markers decide instead. The primary writes an open marker before it answers `IMPORT.BEGIN`. A
commit writes a commit marker and then requires the open one. A revocation deletes the open marker and then requires the commit marker to be absent, by a GET and a listing.
An export needs no such step, because it fails on a missing pack.

**Cost.** One PUT more for `IMPORT.BEGIN`, and a PUT and a GET for a commit. A running export whose renewals a full store refuses for its whole lease fails.

**Limits.** A primary of 0.3.0 ignores the markers, so they need stored format 4. In an older format, an import's packs wait until the
log has its end. An attempted commit is handled by [a later fix](bug-import-abort-needs-space.md). So is [a late PUT of the open marker](bug-late-open-marker-commits-revoked-import.md).

**Tests.** `FullStoreLeaseTest`. The simulation checks that no record attaches a deleted pack, and that none is deleted after its commit.
