# Page store: visibility, file names and timers

## Problem

Every fault test trusts the page store. If it shows a write that a crash can undo, or lets two conditional PUTs win, the
tests blame the database. It must also hold thousands of delayed requests and reproduce a 1 ms median.

## Visibility after the sync

Write, sync, rename, sync the directory is durable, but a reader that opens the file by name sees the new version before
the last sync. The options, decided by reasoning and not measured:

| Option | Verdict |
| --- | --- |
| Readers take the key's lock | A network thread would wait for a sync, on `root`, the most read key. |
| A new file name per version | Recovery must choose among versions, and a DELETE must make older unlinks durable first. |
| One name; the writer keeps the old file open and readers share that descriptor | Chosen. Readers never wait, and recovery has nothing to decide. |

The in-memory index changes only after the directory sync. `strace` shows file sync, rename, directory sync, reply, in
that order. Power loss was not tested. A failed directory sync aborts the process, because the change can be neither
confirmed nor undone.

## File names

Percent-encoded keys exceed the 255-byte name limit, and keys as paths make `a` and `a/b` collide. The name is the
SHA-256 of the key, and the key and ETag are in a footer, so the body starts at offset 0 for `sendfile`. The cost is one
open per object at startup: after SIGKILL, 5,139 objects were served again within 0.14 s (files in the page cache).

## Timers and the disk

The server uses Beast's parser on the project's event loop, so handlers are ordinary `Task` coroutines. That loop rounded
timers up to 1 ms, and a request has two (effect and reply), so the HTTP server's loops use `epoll_pwait2`. An upload is
written and synced while its latency runs; only the rename and directory sync follow the effect's random point.

Milliseconds at a closed-loop client, 16 KiB, on a 32-core AMD EPYC virtual machine with ext4 that was also compiling:

| Profile | Request | Configured median / p99 | Measured |
| --- | --- | --- | --- |
| `none` | GET, 1 in flight | 0 | 0.26 / 0.52 |
| `none` | PUT, 1 in flight | 0 | 2.5 / 3.5 |
| `page-server` | GET, 8 in flight | 1 / 3 | 1.5 / 3.7 |
| `page-server` | PUT, 4 in flight | 2 / 6 | 3.0 / 7.5; 6.0 / 11.9 on a busy disk |
| `s3` | GET, 200 in flight | 25 / 75 | 26.0 / 76.0; 26.3 / 76.9 |
| `s3` | PUT, 64 in flight | 45 / 125 | 45.8 / 125.4; 45.7 / 124.4; 82 / 169 on a busy disk |

The busy-disk runs came seconds after more than 2 GB of uploads. Real syncs are a floor under the profile, so a write
latency benchmark should check the store's own PUT latency in the same run.
