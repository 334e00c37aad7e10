# Warm handover

**Problem.** A checkpoint replaces pages. Fetching all new pages costs each follower much of what the primary wrote, and
fetching none makes the most recently written rows cold every second.

| Option | |
| --- | --- |
| Fetch every new page | Measured below |
| Ship patches against cached pages | Not built: the log already is that patch |
| Repeat the primary's table update, and compare checksums | Needs every input of the table, so one cold leaf fails a whole merge |
| **That, and otherwise leaf by leaf** | The new interior pages give each leaf's key range. A leaf is rebuilt from the local rows in it, or fetched if some of them are warm. |

Bytes that one follower read from the store per log byte, with 1 GiB of data, 160 MiB of memory, 160 MiB of disk cache and
10,000 writes/s. Each figure is one run of 25 s after 25 s of warm-up. The fetch-only build skipped the rebuilding in
`CheckpointWarmer`.

| Workload | Fetch only | Rebuild | GETs/s, fetch only | GETs/s, rebuild |
| --- | --- | --- | --- | --- |
| Shop writes, 10 reads/s | 4.2 | 2.5 | 157 | 561 |
| Scattered writes, 10 reads/s | 6.0 | 3.5 | 262 | 988 |
| Shop writes, 3,000 reads/s, misses included | 5.5 | 3.6 | 2,567 | 2,450 |

The fetch-only follower also fell behind (19 to 22 adoptions in 25 s against 24 to 25), and so skipped pages that were
already replaced. With everything cached, rebuilding reads 0.12 bytes per log byte in 4 requests a second.

**The trade-off.** Selective fetches are small, so they save bytes and cache space but cost almost four times the
requests. Where requests are billed and bytes are free, a larger gap in `merge_warmer.cc` (8 KiB) is cheaper.

**What counts as warm.** Every row of a merge was in a run or the overlay, so strictly every new leaf holds a warm row, and
one scattered 550-byte write would cost an 8 KiB leaf. Rows that readers did not hit therefore share a budget of about one
log's worth of bytes. The overlay records no hits, so a row read only there can become cold once that budget is spent.

**With collection, after minutes.** Per log byte, the primary wrote and one follower read:

| Data; memory and disk cache; warm-up | Shop writes | Scattered writes |
| --- | --- | --- |
| 2 GiB; 256 MiB each; 180 s | 8.6; 2.3 | 9.5; 3.3 |
| 4 GiB; 512 MiB each; 240 s | 7.3; 1.8 | 13.3; 2.7 |

The first row ran on two CPUs per cluster, and its followers adopted only 88 and 40 times in 120 s.

## What version 0.6.0 warms

| New page | Warmed |
| --- | --- |
| Any, while an eighth of the memory cache is free and the database is [not too large](../docs/caching.md#memory-cache) for it | Always |
| Any that a disk holds, if the memory cache is full and no client has read its table during the last 32 checkpoints | Never |
| A run that a flush wrote, or an interior page of a merge | Always |
| A leaf of a merge that a disk holds | If over half of it comes from leaves that readers hit |
| Another leaf with a row from a cached leaf of the merge's target, or from a run leaf that readers hit | Always |
| A leaf whose only cached rows were written recently | Up to about the size of the adopted log, at least 1 MiB |
| Any other leaf | Never |
