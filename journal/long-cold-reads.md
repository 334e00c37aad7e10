# Long reads of rows that are not in memory

## The problem

A scan read ahead at most 1 MiB, and only below the current parent of its leaves. Adjacent leaves form one GET, so a scan of 20 MB made about 45 store
requests one after the other, and half of them only fetched the next parent. A `ROW.MGET` fetched the pages of one slice, 128 keys, at a time.

## Options

| Option | Verdict |
| --- | --- |
| Fetch the next round while the current one is scanned | Not built. It needs a second set of pinned and missing pages, and gains at most the CPU time of the scan. |
| A window that doubles with each round | Not built. `LIMIT`, the end key and the tree's mean row size already give the demand, so a ramp only adds rounds. |
| A window of 8 MiB from any source | Rejected by reading the code. The reader's own thread decodes pages from a disk or a peer, so a round would block its other clients eight times as long. |
| **8 MiB from the store, 1 MiB from disks, and interior pages twice as far** | Chosen |

The window shrinks to an eighth of the free client memory and of the cache. A first slice and a prefetch have none, and neither has a scan that expects under 512 KiB,
so short reads are unchanged. A multi-get whose pages need the store probes further slices, up to about 512 pages, before it fetches.

One wrong guess: the first version still took 155 rounds for 41 MiB from a disk in `ReadCostTest`. A scan releases its pinned pages after each round, *after* it had chosen
what to request. The leaf that a run was in the middle of was thus missing at once, in a round of its own. Releasing first gave 120. The rest came from the test, whose
cache did not get the interior pages; with those it takes 40 rounds instead of 107. From the store, the same scan takes 7 rounds instead of 109.

## Results

A follower with one thread and 64 MiB, on 600,000 rows of 500 random bytes. Medians of the time to the first byte in ms, for two alternating runs each. The machine had a load
average of 80 on 32 cores, so only the figures from the store, which delayed each GET by 30 ms, say much.

| Read | Store, 0.4.0 | Store, now | Disk, 0.4.0 | Disk, now |
| --- | --- | --- | --- | --- |
| Scan of 40,000 rows | 1,329; 1,358 | 184; 144 | 54; 61 | 39; 44 |
| Scan of 5,000 rows | 155; 150 | 75; 79 | 7.3; 6.2 | 8.3; 5.7 |
| `ROW.MGET` of 1,000 keys | 338; 350 | 143; 149 | 36; 35 | 28; 37 |

## A large multi-get from a disk

It still takes about 30 µs per key, of which 15 are CPU time. That is close to this machine's virtual disk: a program that only submits random direct reads of 8 KiB, and waits for
each batch, took 25 to 33 µs per read in batches of 64, and 18 to 24 in batches of 128 or 256, with 6 to 8 µs of CPU time (three runs, under the same load). The profile is flat: the device's doorbell has 14%,
and decoding 5%. So deeper batches could gain at most a third here, and other clients' reads would queue behind them in the device. The batch stays at 64.
