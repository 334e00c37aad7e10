# A subscribed connection could not authenticate again

**Found by** an independent tester (a model), as a lead.

**Symptom.** After a password change, its commands got `NOAUTH`, and `AUTH` got `ERR`.

**Cause.** `AUTH` was not among the commands of a subscribed connection.

**Fix.** It is now. A connection that misses a message while it has no login is closed, so that its client looks for the primary again.

**Test.** `test_a_subscriber_can_authenticate_again`.
