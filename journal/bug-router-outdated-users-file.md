# One outdated users file logged out routed clients

**Found by.** An independent tester (a model) of the router and the clients.

**Symptom.** A follower returned without a new user, and all routed connections of that user got `NOAUTH`.

**Cause.** One node's rejection of a login was final.

**Fix.** Reads avoid that node for 5 s, and get `NOAUTH` only if all nodes reject the login or one ends an existing login. A
rejected `AUTH` is tried on a second node.

**Cost.** A wrong password is hashed on two nodes.

**Test.** `OneOutdatedUsersFileEndsNoLogin`.
