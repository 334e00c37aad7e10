# A closing connection destroyed its last replies

**Found by** an independent tester (a model) of the router.

**Symptom.** A direct connection was reset in the middle of a reply.

**Cause.** The node closed the socket once the kernel had taken the output, or 1 s later. The client's next request then caused a reset, which
discarded what the kernel had not sent.

**Fix.** The node discards input until the client has acknowledged all output or closes, for at most 30 s. A stopping node still exits after 2 s.

**Cost.** Such a connection counts toward `--max-clients` for longer.

**Test.** `test_late_input_does_not_destroy_the_last_replies`.
