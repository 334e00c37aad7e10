# A purged key survived in a hot set

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** `purge` exited with 0, and the key was in `hot-sets/`: after a PUT that the store applied late, or after a node had restarted during the purge.

**Cause.** The PUT was unconditional. A process without samples reported success without writing, and the tool took any new ETag for the replacement.

**Fix.** The object is created without keys. Every PUT with keys has `If-Match`, and every version has a nonce, so no ETag recurs. The nonce is a sample of table 0, which
earlier versions ignore. An erasure replaces an existing object even without samples.

**Cost.** One GET for each save, and one PUT for the first.

**Tests.** `PrewarmTest.LatePutDoesNotUndoAnErasure` and `ErasureWithoutSamplesReplacesTheHotSet`.
