# The cost of adoption at the peak

**Problem.** On `bench/run.py peak --followers 1`, adoption's first phase took 870 ms. Warming went by table id and stopped after 750 ms, so a saturated follower left the runs of the last tables cold,
whether or not they were hot. Each of those runs cost device reads, and so the CPU time that adoption lacked.

**Result.** On an idle machine with 32 virtual cores, three alternating runs of 30 s. "After" has the changes below, with the rules of the first two failures instead of the last two changes, and also that day's changes to fills, checkpoints and the adoption thread's priority.

| | d15ec166 | After | Target |
| --- | --- | --- | --- |
| Mean first phase, ms | 865; 861; 874 | 495; 494; 472 | 300 |
| Device reads per read | 0.66 | 0.57 | 0.6 |
| Failed reads | 1,823; 0; 0 | None | None |
| Read p99, ms | 554; 249; 388 | 207; 352; 150 | 2 |

**The p99 and the first phase miss their targets.** The four CPUs are still saturated by 87,000 reads/s: the readers take 3.22, the control thread 0.28, adoption 0.15, and the warm and fetch threads 0.13.

## Each step beside its limit

A checkpoint changes 14,000 of the 16,000 tables, and has 26,000 pages of runs: 44 MB as stored, and about 110 MB plain. The store has 25 to 75 ms of latency and 90 MB/s per request.
A temporary trace gave the wall and CPU time of each step, on a database that 60 s of the peak's writes had aged. **Builds ran on the other CPUs, and the follower was saturated.** So the CPU times are high,
and the wall times only indicate where the thread waited. "Before" is from `perf`, per second, in a run with 0.45 adoptions a second that all reached the deadline; it is not a whole checkpoint's work.

| Step | Limit, and how it is counted | Before: CPU, ms per second | After: wall; CPU, ms per checkpoint |
| --- | --- | --- | --- |
| Manifest and page list | About 60 ms: one GET of an estimated 3 MB | 11 | 60 to 125; 10 to 18 |
| Rebuilding, or listing the pages | None: it overlaps with the next step | 49, and the fetch thread compresses more | 45 to 65; 10 to 14 |
| Waiting for the packs | About 120 ms after the manifest: one GET of 8 MiB | | 80 to 150 more, or seconds if the device is saturated; 2 |
| Reading, verifying and caching the pages | About 50 ms of CPU time: LZ4 at 0.42 ns per byte, and the checksum | | 230 to 730; 125 to 200 |
| The plan | Not computed | 3 | 8 to 40; 8 to 10 |
| Cached rows | Not computed | 20 | 43 to 46, paced; 8 to 12 |
| Obsolete pages, after the commit | Not computed | 8 | 45, paced; 11 to 16 |

The store alone thus takes 180 ms, and verification on half of a CPU another 100. **A first phase of 300 ms needs a follower with an idle CPU,** or warming after the commit.

## Changes

| Change | Gain by itself |
| --- | --- |
| A node whose disk gets all packs reads the new pages in ranges of 128 KiB, mostly from the fills' buffers, and keeps their LZ4 blocks | No input page and no compression. A page takes 6 µs. Not timed by itself; the [earlier attempt](warming-from-packs.md) halved the CPU time in the model. |
| Each handle records in which of the last 32 checkpoints its table was read. The table cache calls that once per thread and checkpoint. A full cache warms no unread table whose pages a disk holds. | Nothing at the peak, where the coldest table has 0.6 reads a second. It is for followers that a router gives part of the tables, and was not measured there. |
| Roots come first, and then the ranges of the most frequently read tables | Not measured apart. Without it, an adoption that was cut off was followed by 20,000 to 28,000 misses of roots. |
| A leaf of a merge is hot only if over half of it comes from leaves that were hit | 0.615 against 0.617 device reads per read without any leaves of merges, in the model, which counts their warming as device reads |
| Cached rows are updated in the order of the memtable's memory, in batches | Walking the memtables took 18 of the 124 ms of the adoption thread's profile, and now 3 of 220 |
| [An LZ4 decoder](../src/storage/format/lz4_decoder.cc) that copies 64 bytes per match, and branches only on rare sequences | 3.2 instead of 4.3 µs for the benchmark's leaves. LZ4 was 11% of the follower's samples. It rejects matches at distance 0, so the search for them, a quarter of the fetch thread, is gone. |
| The pages of each pack are read when it arrives | See below |
| Warming ends when a newer checkpoint is known, but not before 750 ms | See below |

## What failed

- **Waiting for all packs first.** On a saturated device the last packs waited for buffers, for 500 ms on average. 14 of 16 adoptions were then cut off, and a read took 0.80 device reads. Rebuilding had used that
  time, and this is probably why the earlier attempt lost. Each pack is now read as it arrives. The one run with that, under similar noise, had no adoption cut off and 0.64 device reads, but a checkpoint only every 3 s.
- **No time limit at all.** Stopping at the first checkpoint after the packs have arrived needs no constant. But a starved node then fell three checkpoints behind in `StarvedAdopterTest`.
  Stopping as soon as any newer checkpoint is known would never warm under checkpoints every 100 ms. So the 750 ms remain, as a minimum.
- **Keeping obsolete pages in a full cache.** I guessed that evicting them frees memory, which admits every miss. The model gave 0.615 either way, with `device_reads --peak --cache-mib 96 --aging-seconds 60 --seconds 80 --report-seconds 40`.
- **Only the root and the last leaf for tables that are read in fewer than 28 of 32 checkpoints:** 0.613, and 0.766 instead of 0.736 in the first 40 s.
- **Other forms of the decoder.** A branchless length of literals took 3.6 µs, matches of 32 bytes 4.9, and AVX2 or AVX-512 3.0 to 3.1, which is not worth a dispatch.

| Not built | Why |
| --- | --- |
| Filters of the runs in each handle, instead of their pages | By estimate, the device reads of scans and of recent rows cost as much as the warming that it saves |
| Warming after the commit | It shortens the first phase, but the readers then miss the pages meanwhile |
| Rebuilding from the cut on, before the checkpoint is published | It would meet 300 ms, with the CPU time of rebuilding |

## What stands in the way

- **The readers.** A p99 of 2 ms needs about 3.3 cores in all, and the readers alone take 3.2. A third of that is in the kernel. Besides LZ4 (0.3 cores), copies (0.15) and the descents (0.13), no function has over 2%.
- **Memory.** The overlay and the fills' buffers leave the cache 690 to 800 of its 878 MiB, and rows had only 50 to 90 of them after a minute. The changing capacity makes the node purge memory, and in both runs that
  recorded it, the node had disabled huge pages: only 520 and 720 of 1,220 to 1,250 MiB were in them. What that costs was not measured.
- **A checkpoint that exceeds the fills' buffers,** on a device that is too busy to free them. The adoption then fetches the runs of the missing packs from the store, which took 1 to 1.7 s. Rebuilding them would be cheaper.
