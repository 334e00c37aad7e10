# A planned switchover failed routed writes

**Found by.** Independent testers (models) of the router and of the audit.

**Symptom.** Half of a long pipeline got `UNAVAILABLE`. A slow reader got thousands of `INDETERMINATE` for answered writes, and so
did a large transaction that was still being sent.

**Cause.** The wait for a primary counted from a write's arrival, also behind the connection's earlier requests; so did a read's
wait for a node. The router left write replies in its socket while the client did not read. It did not know which writes had left
it.

**Fix.** The waits count from the start of the outage, if that is later. Write replies are always received. A write whose end was
never transmitted is sent again.

**Cost.** Up to 8,192 more small replies per connection.

**Test.** `WriteThatWasQueuedForLongWaitsForANewPrimary`, `RepliesToASlowReaderSurviveASwitchover`,
`WriteWhoseEndWasNotTransmittedIsRepeated`.
