# A deadline for warming

Warming had a timeout of 10 s per attempt, and an attempt that failed with "unavailable" was repeated until the overlay
was half full. That keeps a warm follower serving when an outage begins between reading a manifest and fetching its
pages. With one unreadable pack on an otherwise working store and little traffic, it postponed adoption until the
primary had deleted the installed checkpoint's packs, and reads of all tables failed.

| Option | Verdict |
| --- | --- |
| Bound by the node's own `--retention` | It applies only while the node is the primary, and followers are started without it. |
| Publish the retention in the root or in heartbeats | A format change, and a primary of 0.1.0 would still need a fallback. |
| Adopt at the first 404 | Reads have failed by then. |
| Never postpone | Rows in the overlay become unreadable for the whole outage. |
| **Bound by `--snapshot-timeout`** | Chosen. The retention must already exceed it on every node. |

All attempts share one deadline, a third of that timeout and between 1 and 10 s. Warming is one task that is cancelled
then, which also bounds the waits for page lists and for a hung disk; neither had a deadline. An outage needs no rule of
its own: the next attempt cannot read the manifests, so it does not adopt. An attempt that does read them after the
deadline gets a fifth of the timeout, and adopts whatever happens.

The first version of the process test passed on 0.1.0: once the old packs were readable, prewarming loaded the merge's
inputs, and the follower rebuilt the pages of the unreadable pack.
