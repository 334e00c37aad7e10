# The root of a duplicate looked outdated

**Found by** independent testers (models) of the core and of the tools.

**Symptom.** No node started on a duplicate whose `checkpoints/` was listed after `log/`. In one that was copied back to its prefix, a later backup of the root
replaced the root, although its packs had not been copied, and rows were lost.

**Cause.** A tool that copies `root` first also copies some objects of later checkpoints. The [check](bug-late-root-update-rolls-back.md) took them for proof of a rollback.

**Fix.** The check skips a duplicate. After its first claim, it ignores manifests below the duplicate's first position. A backup is restored only if the store has the packs
that it adds to those of the root.

**Cost.** An outdated root is not restored if the store has also lost such a pack.

**Open.** Below format 4, or under the original prefix, nothing marks a duplicate. Without a history, it can then have exactly the objects of a root that was rolled back
after its log was collected; with one, those of a store that has lost acknowledged segments. Nodes therefore refuse it. Tools that copy in key order are not affected.

**Test.** `tests/faults/test_duplicate_with_later_objects.py`. The test of format 3 is expected to fail.
