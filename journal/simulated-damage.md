# Simulating damage to the store

The simulation derives the committed log from the bucket, which is wrong once objects are lost or rolled back. Instead of adding exceptions to each check, a second, small run per seed
judges reads by the acknowledgements alone: a row that is read with its own token must be present, or the read must be refused.

The first 1,000 seeds had 77 failures:

| Seeds | Cause |
| --- | --- |
| 63 | The in-memory store returned an empty listing if `start_after` preceded the prefix, so nodes found no backup of the root. |
| 10 | A primary sent DELETEs after it had found the root rolled back, until its confirmation expired. The collector now stops at a fatal error. |
| 3 | After a damaged manifest, the repair chose an old checkpoint with missing packs, and said so. The simulated operator now puts the object back instead. |
| 1 | The repair took a segment that was truncated to 14 bytes for a seal, and found no problem. It now decodes seals. |
