# The disk cache

**Problem.** A restarted follower, or one whose working set exceeds its memory, sends reads to a store that takes 25 ms.
A local disk must help without ever being trusted, synced or waited for.

All figures here and in the three related entries come from 8 CPUs of a 32-CPU virtual machine whose load average was 45
to 110 from other work. The store, the primary, one follower and the generator shared those 8. Byte counts are reliable;
latencies are upper bounds.

## Options

Only the last one was built, so the others have no measurements.

| Option | Judgement |
| --- | --- |
| A file per page | A million inodes per 8 GiB, and a restart lists them all |
| Cache whole packs | A hot page would cost 8 MiB, and relocation would make it cold |
| A hash table on disk | No index in memory, but random 8 KiB writes, which wear an SSD most |
| Blocks with inline directories | A restart does one random read per block |
| **A circle of 2 MiB blocks, with the directories in a second file** | Sequential writes; a restart reads under 1% of the cache |

Indexing 2.2 GiB after SIGKILL took 54, 130 and 221 ms in three runs, and serving does not wait for it.

Reads use `pread` on ten threads, and `POSIX_FADV_WILLNEED` gives a batch its queue depth. `RWF_NOWAIT` on the fetch
thread would save two wakeups per read, but can block while the device's queue is full, which would stall store misses too.
The files are buffered, so spare machine memory serves them.

## What went wrong

- **A 100 ms timeout and short queues.** After a restart the backlog of a healthy disk overflowed to the store, and the
  HTTP threads and the store took 21% of all CPU time against 9% for the disk reads. Admission now estimates the wait from
  the mean service time, with a limit of 400 ms.
- **Unbounded read-ahead of pipelined requests.** With 1.5 GiB of data, 512 MiB of memory and 40,000 reads/s, 250 sessions
  each prefetched for 128 requests. Blocked reads queued behind them, and the prefetched pages were evicted before use:
  565,000 disk hits served 12,454 reads, and about 80% of the requests timed out. Prefetching now stops while 1,024 reader
  fetches are pending. The next run, with 768 MiB, had no failed read.

## Open

A p99 under 1 ms at 40,000 reads/s was not shown. That last run had 17,000 disk hits a second on saturated CPUs, and a p50 of
112 ms. A disk hit crosses threads four times (reader, fetch, disk, fetch, reader); sending it from the reader straight to
a disk thread would halve that. 0.3% of the reads still went to the store, which alone can exceed 1% of delayed replies.
At 10,000 reads/s the p50 was 0.31 ms from the kernel's cache and 0.37 ms from the device, and the p99 13 and 10 ms, with
0.5% and 0.2% store misses. Whether those are the tail of the first fill or dropped writes was not established.
