# The deadline of a purge

**Problem.** History expires by monotonic ages, which omit downtime across a reboot, and up to 30 s per takeover by a new machine
([earlier entry](bug-downtime-postpones-erasure.md)). Purged rows therefore outlived the printed time.

| Option | Verdict |
| --- | --- |
| Count all downtime by the store's clock | A step of a shared clock would expire the history of databases that never had a purge. |
| A deadline in the root | Needs a new stored format, and a third setting that the primary merges. |
| A deadline by the primary's wall clock alone | One wrong clock would delete history. |
| An object `purges`, with times on the store's clock | Chosen. It works in format 4, and 0.4.0 ignores it. |

The deadline replaces only the monotonic age, and only for the checkpoints before the clean one. The wall clock must still put them outside the window,
so an early expiry takes two wrong clocks. Both ends use the root's `Last-Modified`, which no proxy sets, and the tool's clock affects only the printed time.
A primary reads the object once, after its claim. One that was running during the purge has exact ages anyway.

The printed time was derived from the times of kept checkpoints, which a primary's wrong clock could have made early. It is now always one
window, the widest gap and 1 s after the purge. The object stores only the time of the purge: a longer `--keep` is an explicit request to keep states.

## What an independent test found

Each case is in `tests/faults/test_purge_deadlines.py`.

- **A full store** has no new root, so `Last-Modified` does not give its time. Its collector takes `Date` instead. A proxy may set that header, so the primary does not.
- **A damaged object** was ignored. It was last written after every purge that it held, so a purge at its modification time is an upper bound.
  Counting all downtime instead would have let one wrong clock expire checkpoints that no purge concerns.
- **A longer window** still postpones the deadline. Enforcing the old one would delete, irreversibly, the states that the operator has just asked to keep, for
  example to undo a mistaken deletion. `fstore history --keep` now warns. The object first included the gap of the old window, so the time that
  `--versions-only` printed was early by up to 1/24 of the new one.
- **`--versions-only` never succeeded on a database in use.** It waited for every pack outside the catalog, including those that the history holds for checkpoints after the purge.

## `--timeout` on a full store

The tool's challenge object was retried for `--retry-timeout`, 2 minutes, whatever `--timeout` said. The retry timeout is now at most `--timeout`.
A request that is in flight at the timeout still finishes. Test: `tests/faults/test_purge_timeout.py`.
