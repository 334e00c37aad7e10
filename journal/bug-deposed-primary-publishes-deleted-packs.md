# Nodes continued from a deposed primary's checkpoint whose packs were deleted

**Found by** the simulation's scenario `damage`, and then shown on real processes.

**Symptom.** A successor deleted the unpublished packs and the manifest of a paused primary, and crashed. After a late update had restored the old root, the paused primary's checkpoint was published.
Later nodes took that root for the newest, and could not start, or lost the rows of those packs.

**Cause.** The successor stores a backup of its root before it deletes anything. But the check of the root compared checkpoint ids first, so a deposed primary with a higher id outranked that backup.

| Option | Verdict |
| --- | --- |
| Search for the seal before each publication | The PUT can already be in the network, as it is in the test. It would also cost each checkpoint a GET. |
| Delete a predecessor's packs only after a checkpoint of the own term | A full store may need their space for that checkpoint. |
| **Order roots by the term of their checkpoint** | Chosen. |

**Fix.** A backup is newer if its checkpoint has a later term, whatever the ids. If the successor has published none, its backup is newer than a root with a later checkpoint of an earlier term, provided that
the successor's term has a log object. Without one, the backup may be a tool's, of a claim that sealed nothing. The node restores the backup and replays the log, as after any other late update.
A primary that has found its seal also stops deleting, since its last checkpoint may have released packs that the backup needs.

**Cost.** Between a claim and the first checkpoint of its term, a check of the root can take one more GET. The node that restores the backup has already read the other checkpoint, so it exits once.

**Limit.** A store that refuses the successor's backups leaves no such evidence.

**Tests.** `tests/faults/test_checkpoint_of_deposed_primary.py` and `RootTest.BackupOfASuccessorReplacesTheCheckpointOfADeposedPrimary`. The first replaces an expected failure that demanded that the root
never change, which no process can ensure for a PUT that it has already sent. It now demands every row after the restart.
