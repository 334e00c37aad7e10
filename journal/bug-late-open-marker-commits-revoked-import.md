# A late PUT let a revoked import commit

**Found by** an independent tester (a model) of the core.

**Symptom.** `fstore import --commit` succeeded, and seconds later the collector deleted every pack of the table. The store had been full for one lease, and had applied a PUT of the import's open marker late.

**Cause.** A [revocation](bug-ended-lease-keeps-store-full.md) deletes the open marker, and takes its absence for permanent. But the S3 client had repeated the PUT, and the first attempt created the marker again.

**Fix.** The marker is sent once (`PutRequest::is_sent_once`), on a new connection, since the HTTP client also repeats a request whose reused connection ends. If that attempt fails,
`IMPORT.BEGIN` is `INDETERMINATE` and nobody learns the id. The tools then begin another import. So an import with packs has no PUT of its marker in flight.

| Rejected option | Reason |
| --- | --- |
| Delete a pack as the evidence | The PUTs of packs are repeated too. |
| List the markers before each deletion | A commit can follow the listing. |
| Replace the marker with `If-Match` | Two late PUTs restore it. |
| Make the import irrevocable after a repeated PUT | It could then keep the store full. |

**Cost.** One new connection for each `IMPORT.BEGIN`. One failed PUT now fails the command, and leaves a lease without packs until it expires.

**Limits.** An import that a primary of 0.5.0 has begun keeps the risk. So does a proxy that repeats PUTs by itself.

**Test.** `test_late_put_does_not_restore_the_open_marker_of_a_staged_import`.
