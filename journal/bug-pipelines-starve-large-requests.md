# Two long pipelines starved large requests

**Found by** an independent tester (a model) of the server.

**Symptom.** While two pipelines of 36 MiB ran, another tenant's put of 16 MiB timed out waiting for memory.

**Cause.** A received pipeline kept its buffer of 64 MiB to its end. So one connection remained the only one that may exceed the share, for minutes.

**Fix.** While other requests wait, such a buffer shrinks to its unexecuted requests. If those alone keep others waiting for 10 s, the pipeline's
reads and writes are refused until the wait ends. `MULTI`, `EXEC` and the snapshot commands still run, because later commands depend on them.

**Rejected.** Closing the connection would leave its writes indeterminate. A second exceeding connection would break the memory bound. Not receiving
the pipeline deadlocks libraries that send it before they read.

**Cost.** Under that pressure, a part of the pipeline gets `UNAVAILABLE`. Shrinking copies the buffer.

**Test.** `test_long_pipelines_do_not_starve_a_large_request`.
