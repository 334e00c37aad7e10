# A pooled connection passed on its overload mark

**Found by.** An independent tester (a model) of the router.

**Symptom.** Clients with one outstanding read were refused for overload.

**Cause.** A node marks a connection as open-loop for up to a minute, and the router gave it to the next client.

**Fix.** A connection whose backlog has grown in steps is closed instead, if its node has refused a request in the last 10 s. Closing it after any
error or slow reply opened six times as many connections under a backlog.

**Cost.** More new connections under overload.

**Test.** `ConnectionThatANodeMayHaveMarkedIsNotReused`.
