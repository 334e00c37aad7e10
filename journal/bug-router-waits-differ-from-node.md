# The router's waits differed from a node's

**Found by.** An independent tester (a model) of the router.

**Symptom.** 100 unsatisfiable reads between other commands took 100 waits. A half-closed client waited for an hour. A stopping
follower ended waits early. A command in `MULTI` got no reply before a partial one.

**Cause.** A node tracks waits per connection, and the router's reads change connections. The end of the input stayed behind the
backlog, and a snapshot's reads were forwarded unchanged.

**Fix.** `ReadWaits` tracks them per session, and continues a wait that a node has ended early. A long wait lifts the limit of the
backlog. In a snapshot it is divided into short attempts. Queued commands are checked after 20 ms without input.

**Cost.** In a snapshot, reads with a bound and a `WAIT` above 1 s are not pipelined.

**Test.** `PipelineWaitsOnceForEachCause`, `ContinuesAWaitThatANodeHasShortened`, `EndOfInput*`,
`CommandOfATransactionIsAnsweredBeforeAPartialOne`.
