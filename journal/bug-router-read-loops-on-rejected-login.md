# The router repeated a read without pause while a node rejected its login

**Found by** an independent tester (a model), as a lead.

**Symptom.** One node rejected a user, and was the only one with the checkpoint of that user's connection. A read was then sent to another node once for
each round trip, until that node adopted the checkpoint or `WAIT` ended. Each repetition spent the budget for hedges.

**Cause.** The router chose the node that had the checkpoint, and replaced it afterwards because of the login.

**Fix.** It replaces the node first, and then checks the checkpoint, so the read waits.

**Test.** `ReadWaitsIfOnlyANodeThatRejectsTheLoginHasTheCheckpoint`.

With the fix reverted, `ReadWaitsIfOnlyANodeThatRejectsTheLoginHasTheCheckpoint` fails with 51 attempts.
