# `NoSuchBucket` counted as an absent object

**Found by** an independent tester (a model) of failover, and one who followed earlier leads.

**Symptom.** All nodes exited when MinIO's drive was away for 1 s. One such reply in the store check disabled failover until a restart. A
follower waited on a mistyped bucket. By the code, a DELETE with that reply counted as done.

**Cause.** The client mapped it to `kNotFound` and to an empty listing. Four reads within 0.1 s declared the root deleted, and one GET
decided the store check.

**Fix.** It is `kUnavailable`, or after the retries a configuration error if the client has never seen the bucket. The root counts as
deleted after 12 reads in about 3 s. The store check repeats after a missed object, and fails only if a later trial misses one too.

**Cost.** A mistyped bucket is reported after about 4 s.

**Test.** `tests/faults/test_missing_bucket.py`, `StoreContractTest.*`, `StoreCheckerTest.ShortPeriodOfNotFoundRepliesIsNoViolation`.
