# A late DELETE after a rollback

**Problem.** The collector deleted only within 0.5 s of a read of the root, but a DELETE that was already in the client's queue, a socket
buffer or a proxy could arrive up to 15 minutes later, or be signed after a pause of any length. If the store was rolled back meanwhile, it
removed a live pack. The restored object has the same name and ETag, so no condition can tell it from the deleted one.

## Options

| Option | Verdict |
| --- | --- |
| `If-Match` on DELETE | The ETag is equal. Conditions on the modification time exist only for directory buckets. |
| A header signature that is backdated by almost 15 minutes | Not tried. It depends on each store's exact skew limit, and fails policies on `s3:signatureAge`. |
| A presigned request, with `X-Amz-Expires` | Chosen. S3 documents it, and MinIO refuses a late one with "Request has expired". |

`DeleteRequest::expiry_time` is on the caller's monotonic clock. The collectors pass the end of their confirmation plus 5 s, and other
callers get 5 s from the call. A lifetime counted from the signing would not help a process that is paused before it signs.

## Which clock

A header signature tolerates 15 minutes of skew. Signed with the node's clock, an expiry of 5 s would stop all collection on a node that is 5 s
behind, and last 10 minutes on one that is 10 minutes ahead. `Date` alone has the same two failures behind a proxy that sets it.

`StoreClockEstimator` takes the lower of the two, so one clock that is ahead has no effect. A refusal proves that the store's clock has
passed the signed expiry. That excludes a clock that is behind, at the cost of one request. If both are behind, each refusal raises the
estimate by the request's lifetime, and never above the true time. The proof is forgotten after 10 minutes, since the store's clock can be set back.
If both clocks are ahead, or the store's clock steps back, the lifetime is longer by that error.

## Details

- `Date` and the expiry are truncated to seconds, so no attempt starts with less than 2.5 s left.
- Deletions have their own thread and connections. The background ones shrink to 2 per thread during slow downloads, where deletions would
  expire in the queue. This is from reading the code, not from a measurement.
- Those are 64 connections. `fstore import --abort` queued 1,000 deletions, and with 451 packs and 600 ms per DELETE they expired in the queue. It now sends 64 at a time.
- A confirmation lasts for twice the store's latency, so a slow store prolonged the lifetime: to 6 s with reads of 1 s. The client now caps it at 5 s from the call.
- A policy on `s3:authType`, and the page store of 0.4.0, refuse presigned requests. An upgrade would have filled such a store, so the client
  then signs the headers and warns once.
- Temporary credentials go into `X-Amz-Security-Token`. Error messages omit the query.
- An unsigned request has no expiry in S3. It carries the header `x-fstore-expires`, which the page store enforces, since `fstore cluster`
  runs without credentials. The page store of 0.4.0 would have rejected a query parameter.

## Tests

`tests/faults/test_deletion_expiry.py` replaces an expected failure that rolled back within a second of the DELETE. No expiry covers that, so the
test now waits the 10 s that the manual asks for. It covers the page store, signed and unsigned, and MinIO. Amazon S3 and SeaweedFS were not run.

## The remaining 10 s

A second look found no way to close the window, and the expected failure for an immediate rollback is back. These options were only reasoned about, not built:

| Option | Verdict |
| --- | --- |
| Delay a clean exit until every DELETE is answered or has expired | It does not help after a kill, so the manual's wait stays. It would add up to 5 s to each stop during an outage. |
| A shorter lifetime | Both times are truncated to seconds, so requests would expire in transit, and a window remains. |
| Delete by version id | It needs a versioned bucket, where it would destroy the versions that a rollback restores. |
| Let the first primary check all packs | The DELETE can arrive after the check, and at 4 TB the listing delays each start. |

The restoring tool is not fstore, and the request has left the process. Only the store can refuse it, and it has no condition that tells the restored object from the deleted one.

## A tombstone as the condition

One protocol would be safe after any delay. The collector writes a tombstone object with a new name, copies it over the pack with `CopyObject`, and deletes the pack with `If-Match` on the tombstone's ETag.
A rollback removes the tombstone, so a late copy has no source, and a late DELETE fails its condition on the restored pack. The requests were tried with a script:

| Store | Copy without its source | DELETE with a false `If-Match` |
| --- | --- | --- |
| MinIO 2025-01-20 | Refused | **Deletes the restored pack** |
| The page store | Not implemented | Not implemented |

Amazon S3 and SeaweedFS were not run. The protocol was not built: it cannot work on MinIO or on a full store, and would add a billed request to each deletion.
