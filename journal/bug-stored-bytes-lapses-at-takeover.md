# A new primary did not enforce stored-bytes at once

**Found by** an independent tester (a model) of the server.

**Symptom.** During a switchover, puts of a tenant at twice its limit committed.

**Cause.** The sequencer read the tenants' sizes before the checkpointer had loaded the catalog. The same happened when a full store made it reload
that.

**Fix.** Until the sizes are complete, a write waits if it can add rows to a tenant with that limit.

That alone still let one put through: the old primary had counted a checkpoint that it never published. Growth now counts once it is published.

**Cost.** After a takeover, these writes wait for the catalog, within their timeout.

**Test.** `test_a_new_primary_enforces_stored_bytes_from_its_first_write`.
