# A finished export left a lease that made purges fail

**Found by** an independent tester (a model), from a lead.

**Symptom.** The primary crashed before it replied to `EXPORT.BEGIN`. The export succeeded, but a later purge failed until a lease expired.

**Cause.** The tool repeated the command, which began a second lease, and ended only that one.

**Fix.** `EXPORT.BEGIN` takes a `NONCE`, and renews the open export that has it. The nonce is in the high bits of the lease's renewal count, so it survives a failover without a new stored format.
A short first lease would have needed a new option too, and would still have delayed a purge.

**Cost.** A new option. With a primary of 0.5.0, the tools repeat the command without it. A repeated `IMPORT.BEGIN` still leaves a lease, which holds no pack.

**Test.** `test_export_leaves_no_lease_if_the_reply_to_its_begin_is_lost`.
