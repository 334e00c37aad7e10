# A starting primary created a database over an existing one

**Found by** an independent tester (a model) who followed earlier leads.

**Symptom.** While MinIO's drive came and went, the root got a new database id in 4 of 8 runs.

**Cause.** One `NoSuchBucket` for the root and one empty listing counted as an empty prefix, and MinIO then ignored `If-None-Match`.

**Fix.** `NoSuchBucket` is an error. A creation needs three consecutive pairs of `NoSuchKey` and an empty listing; any other reply restarts
the count. A store that gives all six falsely looks like an empty prefix to any protocol.

**Test.** `RootTest.PrefixThatAppearsEmptyOnceIsNotInitialized`, `test_starting_node_exits_and_writes_nothing`.
