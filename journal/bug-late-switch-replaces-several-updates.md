# A late switch to the store that replaces several updates of the root (open)

**Found by** an independent tester (a model) of the [fix for one such update](bug-late-checkpoint-hides-switch.md). Each case needs a switch that the store applies over a second late, without its condition. None lost a row.

| The switch replaces | Effect | Cause |
| --- | --- | --- |
| A checkpoint and two updates of a tool | No node takes over before `fstore log --recover`. | The tool's backup is restored, and names the generation that the primary has erased. |
| A checkpoint that a standby has | The copier exits for good, as after a rollback. | The late root lacks that checkpoint, and the successor skips its id. |
| Exactly two updates, of which the last is `fstore history --keep`, and the primary crashes | The earlier window returns. | The late root has the version of the tool's backup, which is then not read. |

The last case is new with that fix, which raises the version by 2 for each switch. Before it, one replaced update was enough to prevent a takeover, so the fix stays.

**No fix was attempted.** Versions alone cannot order two roots that have the same parent. A root that names its parent's hash could, and needs a new stored format.

**Test.** `tests/known_issues/test_late_switch_replaces_several_updates.py`, with `--long`.
