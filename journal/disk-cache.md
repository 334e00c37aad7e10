# The disk cache

**Problem.** A restarted follower, or one whose working set exceeds its memory, sends reads to a store that takes 25 ms.
A local disk must help without ever being trusted, synced or waited for.

Unless a section says otherwise, the figures here and in the three related entries come from 8 CPUs of a 32-CPU virtual machine whose load average was 45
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

Reads that need the device use `pread` on ten threads, and `POSIX_FADV_WILLNEED` gives a batch its queue depth. The files
are buffered, so spare machine memory serves them.

## What went wrong

- **A 100 ms timeout and short queues.** After a restart the backlog of a healthy disk overflowed to the store, and the
  HTTP threads and the store took 21% of all CPU time against 9% for the disk reads. Admission now estimates the wait from
  the mean service time, with a limit of 400 ms.
- **Unbounded read-ahead of pipelined requests.** With 1.5 GiB of data, 512 MiB of memory and 40,000 reads/s, 250 sessions
  each prefetched for 128 requests. Blocked reads queued behind them, and the prefetched pages were evicted before use:
  565,000 disk hits served 12,454 reads, and about 80% of the requests timed out. Prefetching now stops while 1,024 reader
  fetches are pending. The next run, with 768 MiB, had no failed read.

## Reads that went to the store

With 3 GiB of rows, 1 GiB of memory and 7 GiB of disk, 0.1 to 0.5% of reads went to the store, and 5 to 12% on a new
follower. Three causes were fixed together, after which none did:

- Nothing copied rarely read pages to the disk. By the [model](miss-path.md#the-attainable-hit-rate), readers need five
  minutes to reach 99.9%. `SecondaryFiller` now copies a database that fits, and repeats the pass each minute.
- A page was in neither cache between its eviction and its write, for up to 100 ms. The index now serves it from memory.
- So were the pages that a reused block keeps.

The first explains the new follower. The shares of the other two were not measured.

## Reads on the reader thread

A disk hit crossed threads four times. `fio` on the same device, with 12 KiB direct reads at 20,000 a second:

| Engine | p50 | p90 |
| --- | --- | --- |
| Eight threads with `pread` | 117 µs | 187 µs |
| One thread with `io_uring` | 99 µs | 643 µs |

So `io_uring` was not built: it gains nothing at the tail, puts the submission's exit from the virtual machine (a fifth of a disk
thread's time) on the reader, and needs the threads anyway where containers forbid it. `RWF_NOWAIT` alone starts I/O, and can
block on a hung device. The reader therefore asks `cachestat` whether the bytes are resident, and only then reads them.
With verification that takes about 6 µs. `mincore` would work before Linux 6.5, but takes the address space's lock.

On a quiet 32-vCPU machine, one run each of `bench/cold_cache.py disk`:

| Version | Read p99, from the kernel's cache | From the device | Cores outside the readers, first case |
| --- | --- | --- | --- |
| Before, on a new follower | 62 ms | 52 ms | 2.2 |
| No reads from the store, and synchronous reads | 7.1 ms | 2.7 ms | 0.26 |
| Also no cached pages allocated by readers | 0.21 ms | 1.4 ms | 0.22 |

The second row made another client's cached reads worse, 33 ms against 7 ms in the `large` scenario: the reader now
allocated long-lived pages, and so took the heap's page faults. See [the memory limit](memory-limit.md#one-arena-for-pages).

Each full block is also handed to writeback at once. That was not measured by itself.

## Reads from the device

From the device the p99 was 1.4 ms, and the device's own is 0.26 ms. The suspect was the four wakeups, so a reader now
posts to a disk thread itself, and the fetch thread only inserts the page later. Alternating runs, while other programs
used the same device:

| Version | p99 | Cores of the fetch thread |
| --- | --- | --- |
| Through the fetch thread | 3.2, 5.8 ms | 0.47, 0.46 |
| Direct | 5.4, 2.5 ms | 0.18, 0.18 |

The latency is within the noise. It was kept for the fetch thread, which misses to the store fill to three quarters.
Concurrent reads of one page from the disk no longer share a request, except in the kernel.

**Open.** The remaining candidates are the device's single queue under the bursts of multi-key reads, which `fio`'s even
pacing does not have, and the page faults that refill the kernel's cache after the script has dropped it. `O_DIRECT` would
avoid the latter, but give up the 0.2 ms of a disk cache that spare memory holds; it was not built.
