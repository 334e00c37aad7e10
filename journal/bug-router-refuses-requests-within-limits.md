# The router failed requests within the limits

**Found by.** An independent tester (a model) of the router.

**Symptom.** A transaction of 60 MiB was evicted after `EXEC`. A `ROW.MGET` of 64 MiB was refused. A transaction with too many
operations got no error that named the limit.

**Cause.** A client lost its turn at `EXEC`, and only the turn protected it. The router appended options to every read. It counted
commands instead of operations.

**Fix.** The largest client does not count toward the eviction limit. A read without room for options is sent unchanged, after a
read of the router's own that passes the barrier. Router and node count operations with one function.

**Cost.** Such a read gets `BEHIND` after three replies that would go backward.

**Test.** `RequestAboveTwiceTheLimitIsNotEvicted`, `test_read_at_the_request_limit_is_served`,
`test_transaction_over_the_operation_limit_gets_an_error_that_names_it`.
