# A pipeline ignored the limit on read bytes

**Found by** an independent tester (a model) of the server.

**Symptom.** Under `read-bytes=1MiB`, a pipeline got 128 MiB in under a second.

**Cause.** Reads were admitted when they were parsed ahead, but charged only at their replies.

**Fix.** The limit is checked again when a read reaches the head of its pipeline.

**Cost.** A second lock per read of a tenant with that limit.

**Test.** `test_a_pipeline_observes_the_limit_on_read_bytes`.
