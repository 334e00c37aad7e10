# A pooled connection passed on its overload mark

**Found by.** An independent tester (a model) of the router.

**Symptom.** Clients with one outstanding read were refused for overload.

**Cause.** A node marks a connection as open-loop for up to a minute, and the router gave it to the next client.

**Fix.** A connection whose backlog has grown in steps is closed instead, if it got an error or its node was overloaded.

**Cost.** More new connections under overload.

**Test.** `ConnectionThatANodeMayHaveMarkedIsNotReused`.
