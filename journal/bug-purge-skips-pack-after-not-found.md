# One false "not found" made a purge skip a pack

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `purge --prefix` reported that the store no longer held the rows, and they stayed in a live pack.

**Cause.** A pack whose directory was not found, or that the listing lacked, counted as collected.

**Fix.** Such a pack is rewritten. If it has really left the catalog, the primary reports that step as finished at once.

**Cost.** The printed count of rewritten packs includes those that were collected meanwhile.

**Test.** `PurgeTest.FalseNotFoundSkipsNoPack`.
