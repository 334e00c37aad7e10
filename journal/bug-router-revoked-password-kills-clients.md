# A revoked password could list and kill clients of the router

**Found by.** An independent tester (a model) of the router.

**Symptom.** 12 s after a change of password, an old connection killed the new ones.

**Cause.** The router answers `CLIENT LIST` and `CLIENT KILL` without a node.

**Fix.** A node verifies the login again before each.

**Cost.** With users, both need a node.

**Test.** `RevokedPasswordCannotListOrKillClients`.
