# One tenant's consumers kept another's from catching up

**Found by** an independent tester (a model) of a shop's applications.

**Symptom.** Beside 32 connections of one tenant at old cursors, another tenant's consumer got 1 to 7 of its 60 records in 25 s. Alone it needs 0.9 s.

**Cause.** The eight streams knew no tenants. Requests polled for a free one, so each connection had an equal chance, and the read rate was divided by stream.

**Fix.** A stream belongs to a tenant. Requests take turns by tenant to start one, and may evict a stream of a tenant that has more, even one in use. Between tenants with equal shares, a stream changes hands when it is idle
or after a second. It leaves a resume point, so no work is lost. Decoding, with its pause for the rate limit, goes through a `FairSemaphore` too.

A fixed number of streams per tenant was rejected: a few tenants would still take all, and one alone could not use them. The scanned bytes do not count toward `read-bytes`, since they are mostly other tenants' writes.

**Cost.** The consumer now needs 2.4 s (one run on a busy machine). An evicted stream wastes what it has read ahead.

**Test.** `test_consumer_gets_its_share_of_the_history_beside_a_tenant_with_many_connections`.
