# One check of the root in nodes, and `fstore repair`

**Problem.** A manifest after the root's checkpoint has two explanations: it was never published, or the store rolled the root back. The nodes had grown one rule for each bug in telling
them apart. They still lost writes (a newer backup without its manifest was ignored), and they blocked healthy databases (an undeliverable unpublished manifest). No refusal had a remedy.

**Options for the check.**

| Option | Result |
| --- | --- |
| Trust the absence of a newer backup | Wrong as it stood: a collector goes on deleting when the store refuses the backup, since only deletions free a full store. `test_undeliverable_manifest_does_not_hide_the_collected_end_of_the_log` has that state. |
| Let deletions wait for the backup | A full store would never recover. |
| Delete all backups when one is refused | It needs no PUT, but removes the only source for rebuilding a damaged root, and full disks are when stores damage objects. |
| A marker object, deleted when a backup is refused | Chosen. With the marker and no newer backup, no object of the root was collected. Without it, only a readable next manifest whose released objects exist passes. |

The marker needs a backup from the start of each term, which also gives every young database a source for a repair. The cost is one GET and two PUTs in each term, after the takeover, and
one more PUT with each backup. The marker has the name of an outdated backup, so a primary of 0.4.0, which does not maintain it, collects it.

**Wrong guess.** With the marker, the manifest first looked needless. But it is also the only evidence of a lost last segment, and its packs can have the only copy of a lost pack's rows.
A readable manifest is therefore still checked. The probe of all packs of the root, 500,000 GETs at 4 TB, is gone.

**What stays automatic.** Restoring a complete backup and skipping used checkpoint ids, because the manual promises that a restart recovers from a late root update. Neither guesses.
A running primary still rewrites its root under an ETag that it knows. Replacing an unknown damaged object two terms later, and publishing another primary's manifest, moved to the tool.

**Options for truncating the log.** Sealing the lost slot needs the later objects deleted, since they prove the loss, and an interrupted run would have destroyed that proof. The tool instead
copies the readable segments to a new term above all stored sequences, and records a gap in positions as a duplicate does. It deletes nothing. It stores the new root's backup before its
catalog, so that no node starts from the old root once the new manifest hides the older ones.

**Not changed.** A late root update of the current term still ends the running nodes. The primary could write its root back, but an S3 tool that rolls the prefix back, root first, looks the same. That has [changed for the primary's own updates](bug-late-root-update-ends-all-nodes.md).

## A second attempt at the triple fault

A late root update, refused backups and a lost newest manifest left no evidence, because the collector had deleted the log. The first attempt had only considered evidence that needs a PUT.

| Option | Result |
| --- | --- |
| No deletions while backups are refused, unless the store is full | A wrong bucket policy would stop all collection and every purge, and a store that reports its quota with another status would never recover. |
| Keep the last segment | Built first, and the expected failure passed. But a segment proves only those that were no longer in flight, so a write just before the cut could still be lost. |
| **Keep the newest checkpoint's segments, at most 33** | Chosen. Either the node replays them all, or the last one proves the hole. I expected a purge's own checkpoints to move that range, but it waited for ever, so a purge now releases them. |

**Still open.** A full store needs that space, so nothing is kept there. The expected failure now deletes those segments itself. If the lost checkpoint had released packs,
their rows are unreadable after the start, as for any lost pack.

Reserving space for the backup was considered and not built: the space that a deleted reserve frees is not ours on a shared disk, and a quota can be lowered.
