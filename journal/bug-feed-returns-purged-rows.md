# The feed returned purged rows after a fault of the object `purges`

**Found by** an independent tester (a model) of a shop application.

**Symptom.** After one false "not found" for `purges`, `LOG.READ` returned purged values for a second. A damaged `purges` refused every consumer that was behind, no tool reported it,
and the next purge replaced it with only its own entry, which exposed the rows of the earlier ones.

**Cause.** Three readers each had their own rule for a missing or damaged object, and took it for an empty or an unchanged one.

**Fix.** `read_purge_deadlines()` accepts "not found" only if a listing confirms it. A damaged object counts as a purge of all tables: in the feed at the checkpoint at which the node first finds
the damage, and in the next purge at that purge's checkpoint. `fstore inspect --verify` checks the object.

The object's modification time would give an earlier position, and so expire fewer cursors. But it compares the store's clock with the primary's, and an error there would expose rows.
Creating the object with the database would save the listing, but not for existing databases.

**Cost.** Until a database's first purge, a node whose consumers read changes from before its checkpoint makes up to two listings a second. While the object is damaged, each node that starts expires the cursors that are behind.

**Review.** An independent tester (a model) truncated the object after each of two purges. Both versions had one ETag, so the node kept the first position. It now compares the modification time too.

**A lost object.** A node that had not read it still returned the purged rows, since a database without a purge looks the same. Each purge now writes `purge-marker` after `purges`, and a missing object beside
the marker counts as a damaged one. That costs one PUT in a purge, and one GET beside each of the listings above.

| Option | Verdict |
| --- | --- |
| Take `erasure` for the record | It also exists without `purges`: before the first purge has finished, without a history, and on a standby. Consumers would expire for no reason. |
| A second copy of `purges` | After a crash between the two PUTs, or a purge by 0.5.0, the older copy would hide a purge. |
| **A marker** | Chosen. It cannot be outdated. A database that only 0.5.0 has purged gets it with its next purge. |

**Test.** `tests/faults/test_purged_changes.py`.
