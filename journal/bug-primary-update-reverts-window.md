# An update of the primary reverted a confirmed history window

**Found by** a developer (a model) who followed a lead from [an attempt that was undone](bug-late-root-update-ends-all-nodes.md).

**Symptom.** `fstore history --keep 7d` exited with 0. The store then ignored the condition of one update of the primary, and the window was 1 h again, without any message.

**Cause.** The tool had stored version V + 1, and the primary gave its own root the same version. So nothing looked like a rollback, and the tool's backup had the older checkpoint. Three orders were run on real processes:

| The update whose condition is ignored | Before the fix |
| --- | --- |
| A pending V + 1, whether or not the primary has read the tool's root meanwhile | The window reverted |
| A late attempt of V, before the primary has read the tool's root | The window reverted |
| A late attempt of an earlier version, over which the primary restores its root | The window stayed, since the restoration takes the tool's backup |

Purges and standbys record nothing in the root. `fstore log --nodes` already waits for the primary, and fails if its setting has changed.

| Option | Verdict |
| --- | --- |
| After each update, the primary reads the backup with that version | It needs no contact with the tool, but adds a GET to each checkpoint, and does not help if the primary has crashed. Not built. |
| The tool repeats its update until it stays | It could shorten a window that another command has just confirmed. Not built. |
| **The tool waits until the primary has read the window, and the primary keeps what it has read** | Chosen |

**Fix.** `--keep` succeeds once the primary's `INFO` has the window, and fails if the stored window changes first. A primary that has read a tool's root during its own update, which has replaced that root, stores that root's window again.

An independent tester (a model) of that fix found one more order: the update times out, the primary reads the tool's root, and the store applies the first attempt before the repetition. The primary now restores the window then too.

**Cost.** `--keep` waits for the primary's next read of the root. Of two concurrent commands, one can fail. Every user sees `history_window_ms` in `INFO`.

**Still open.** The window can revert if no primary answers the tool, or if the primary crashes before it has stored the window again. The first option above would narrow that to a crashed primary, and its successor could read the same backup.

**Tests.** `tests/faults/test_window_update_race.py`.
