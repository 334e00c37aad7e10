# A restart of MinIO stopped a starting node

**Found by** an independent tester (a model) of the core.

**Symptom.** A node that was starting when MinIO got SIGTERM sometimes exited with status 1.

**Cause.** MinIO answers the requests that its shutdown cancels with HTTP 499, sometimes without a body. The S3 client classified every unknown 4xx status
as an invalid request, which a starting node takes for a wrong configuration.

**Fix.** Status 499 is an outage, and is retried like a 5xx status.

**Test.** `S3ResponseTest.ClassifiesErrorsWithoutQuotingOtherElements` fails without the fix. The tester's script passes with it.
