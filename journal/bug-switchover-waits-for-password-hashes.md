# A switchover fails the writes of users with chosen passwords (open)

**Found by** an independent tester (a model) of the router.

**Symptom.** With 200 routed users with chosen passwords, `PROMOTE` failed 98 writes with `UNAVAILABLE`. With generated passwords it failed none.

**Cause.** The successor computes one scrypt hash for each user that it has not seen, on two threads. The router's wait for a primary ends first.

**No fix was attempted.** The router would have to log each user in on every candidate in advance.

**Test.** `test_switchover_fails_no_write_of_users_with_chosen_passwords`, an expected failure.

**Since then** the router logs each user in on every node in advance, so only a node that has just started is affected. Letting a link's login wait for room in the queue of hashes was considered
and dropped: writes that wait for over `--write-timeout` become `INDETERMINATE`, which is worse than the present `UNAVAILABLE`. Passing verified digests from the primary to its followers would
remove the wait, but lets anyone with the `replicate` right test guesses at the speed of SHA-256.

| A ticket that the router keeps from a node which has verified the password | Verdict |
| --- | --- |
| An HMAC under the stored digest | Whoever has the users file could forge one, without any password. Not built. |
| The block of 1 KiB that scrypt passes to its last PBKDF2 step | A new node could check it in microseconds, and forging one needs a preimage. But OpenSSL does not expose that block, so fstore would need its own scrypt. Not built. |
| The output of scrypt, if the file stored only a hash of that | It changes the users file, and each password would have to be set again. Not built. |

Generated passwords, which are the default, need no such hash.
