# The memory of snapshots

**Problem.** A snapshot keeps the memtables that it began with. With a new snapshot every 0.5 s and writes of 30 MB/s, they kept all log of the last 30 s, and took a
follower with `--memory-cache 256MiB` to 1 GiB.

| Option | Verdict |
| --- | --- |
| Refuse new snapshots | One forgotten snapshot would fail the short ones of all other clients. Not built. |
| Move an old snapshot onto a later checkpoint | A checkpoint has only the state at its cut. Not possible. |
| Measure periodically, and expire the oldest | It needs a timer, and expires a single snapshot beside a large overlay, although that memory was in use before. Not built. |
| **Measure when the first snapshot of a checkpoint begins, and expire the oldest** | Chosen. Only a new snapshot can add memtables, so the excess is at most one overlay. |

Snapshots are grouped by checkpoint, so the work is proportional to the checkpoints within `--snapshot-timeout`, once per checkpoint. The budget is a quarter of the
memory limit, since the cache pays for it, and at least 64 MiB. The same load now peaks at 265 MiB (one run). The old versions of the catalog's maps are not counted.
