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
window, the widest gap and 1 s after the purge. The object stores that time minus the window: a longer `--keep` is an explicit request to keep states.

Open: a store that refuses every PUT has no new primary, so its collector still uses only the ages. So does a primary that finds the object damaged; it logs that.

## `--timeout` on a full store

The tool's challenge object was retried for `--retry-timeout`, 2 minutes, whatever `--timeout` said. The retry timeout is now at most `--timeout`.
A request that is in flight at the timeout still finishes. Test: `tests/faults/test_purge_timeout.py`.
