# The router forwarded a large pipeline one write per commit

**Found by.** An independent tester (a model) of the router.

**Symptom.** A pipeline of 52 MiB ran at 19 writes a second.

**Cause.** The capacity of its input buffer exceeded the thread's limit until the end, and above the limit a client had one
request in flight.

**Fix.** The buffer shrinks once it is half empty, and the client that has the turn starts requests up to 1/32 of the limit.

**Cost.** One more copy of the input, amortized.

**Test.** `PipelineAboveTheLimitHasManyWritesInFlight`.
