# The router kept a follower of a duplicated prefix

**Found by.** An independent tester (a model) that followed up earlier leads.

**Symptom.** A router that had started without a primary still served old values from that follower 40 s after writes to the real
primary.

**Cause.** Followers that were trusted side by side were dropped only if a new seed named a primary, not if one of them did.

**Fix.** The chain of trust restarts at whichever process first names a primary.

**Cost.** A real follower is out of use until it has verified that primary too. Before any primary is known, followers with one
database id cannot be told apart.

**Test.** `DropsAnUnlinkedFollowerOnceAPrimaryIsKnown`.
