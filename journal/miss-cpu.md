# CPU time per miss

**Problem.** A miss took about 9 coroutine frames, 23 allocations and 9 mutex acquisitions, and a follower's readers were nearly saturated.

## Where the time goes

`perf` on an 8-core AMD EPYC virtual machine with a virtio disk: one follower on four CPUs, `--busy-poll 0`, 3 GiB of JSON rows behind
256 MiB, 60,000 shop reads a second. A read took 38 µs and 0.6 pages from the disk.

| Part | Share | µs per page from the disk |
| --- | --- | --- |
| `io_submit`, of which a third notifies the device | 13.6% | 8.6 |
| The device's interrupt, in a run where it fell on the follower's CPUs | 2.3% | 1.5 |
| Decompressing and verifying | About 3% | 2 |
| Choosing a copy, the queue, and the fetcher's coroutines | About 2.5% | 1.6 |
| The allocator, for everything | 2.8% | At most 1.8 |
| The session's coroutines for a read that waits | About 1.5% | 1 |
| Not specific to a miss: sending 26%, polling 7%, receiving 5%, lookups and the compressed memory tier | The rest | |

The first three rows are the roofline for this interface and format, 12 µs. A miss takes about 16.5, so removing all other code would save 7% of a read.

## Tried

| Change | Result |
| --- | --- |
| Completions are taken from the kernel's ring | No `io_getevents`. Kept; not timed by itself. |
| Pages are decoded in the completion, from a pooled buffer | No buffer or request object per read. Kept, for its bound on memory. |
| Prefetching the compressed bytes before decompression | 45.7 µs per read against 45.7 |
| With that, a pool of coroutine frames, an inline first waiter in `Signal`, and no notification by a `TaskGroup` that nobody awaits | 45.2 µs |

The last two are medians of 13 alternating rounds at 36,000 reads/s on two CPUs, with a range of 42 to 52 µs; two copies of one binary
differed by 0.4. They would have removed about nine allocations and two locks, and were not kept. jemalloc's thread cache is already a pool,
and the locks are uncontended.

A get that missed then still took about 23 allocations and 9 locks, counted by interposing the library calls. The first guess, that
those counts mattered, was wrong. What lowers the cost of a read is fewer misses.

## Second attempt: repeated work and backlogs

At its capacity a follower still used 39 µs per read, and the null server about 20 without its polling. The first attempt had looked only at
the code that handles a miss. The larger costs were work that a miss caused to be done twice.

### Accounting

`perf` of 8bbf9fc with 6 GiB of JSON rows behind 512 MiB, four CPUs and 0.44 device reads per read, in µs per read of the shop mix:

| Part | 80,000 reads/s, 8-core machine | Saturated, 32-core machine | Null server, 120,000 reads/s |
| --- | --- | --- | --- |
| `send`, with the client's side of the loopback | 9.0 | 7.0 | 8.5 |
| `recv` | 1.7 | 1.8 | 1.4 |
| `io_submit` | 5.2 | 3.1 | 7.2, for 0.77 device reads |
| `epoll_wait`, sleeping, polling and moving connections | 4.1 | 1.7 | Mostly polling |
| LZ4: pages from the disk; compressed entries in memory | 2.0; 2.0 | 1.5; 1.8 | |
| Lookups of gets; of multi-gets and repeated gets | 1.9; 2.1 | 1.8; 1.9 | |
| Scans, without LZ4 and copies | 2.4 | 2.0 | |
| Copies, the allocator and mutexes | 1.9 | 1.6 | |
| Fetching: choosing a copy, queueing, checksums and cache admission | 2.0 | 1.8 | |
| Parsing, sessions, coroutines and the loop | 4.3 | 3.3 | About 1.5 |
| Other threads: insertion; adoption; fills and freeing; the log | 1.3; 1.9; 1.3; 0.3 | 0.8; 1.0; 0.8; 0.2 | |
| **In all** | **44** | **33** | |

**Roofline.** The kernel's 14 µs at saturation, decompressing the pages from the disk, one lookup per row and the other threads add up to
about 23 µs, which already exceeds the null server's total. Its capacity is out of reach with this workload's 0.44 device reads per read.

**Why the p99 passes 5 ms before the CPUs are full.** It does so at 88 to 90% utilization. The other threads take 0.2 cores for half of each
second, and 0.4 to 0.7 while a checkpoint arrives. A backlog forms then. It should have made the readers more efficient, but did not: they
received each request of it by itself, and executed most of them twice.

### Method

Consecutive runs of one binary differed by up to 40% on these machines. Two methods worked: followers that serve closed loops *at the same time* on
the same CPUs, whose CPU times per read repeat within about 3%, and one follower that switches a setting every 2 s. The first inflates all times,
and understates changes that need a batch or a backlog.

### Kept

| Change | Gain by itself |
| --- | --- |
| A read continues after its fetch: a get in the fetched leaf, a multi-get with the rows that it has found, a scan with its rows and its decompressed pages. With it: a forward scan decodes a leaf only at its first key, a lookup starts its first loads together, a spawned task needs no list node or second frame, and hit counting is inline. | 14% of the CPU time in five alternating rounds. The parts were not measured apart, and the build also had that hour's changes to adoption. |
| A prefetched result is kept if the overlay shows no later change of its rows or tables. The position advances 80 times a second, so a backlog had repeated nearly all of them. | Completing such reads takes 1.0 instead of 1.8 µs per read in a backlog's profile, besides their LZ4 |
| On a busy thread, a session with three requests behind the disk receives no more until they are answered. Linux acknowledges at once when `recv` drains a socket that has two unanswered segments, which had raised `recv` from 1.6 to 3.8 µs. | Saturated on two CPUs, the median second had 63,000 instead of 54,000 reads; on four, 113,000 instead of 110,000, and the worst one 111,000 instead of 90,000. Five seconds each, without shedding. Thresholds of 2 and 4 were no better. |
| The compact index has a length byte instead of varints, and its segments refer to each other's starts | A search takes 0.22, 0.38 and 0.61 instead of 0.34, 1.3 and 1.8 µs, with 0, 20 and 60% of the leaves rewritten. The size is the same. |
| Profile-guided optimization of the read path's libraries | 6% from the disk, 3% for pipelined cached gets, and 1.5% for unpipelined ones |
| Disk reads are submitted and reaped after the watchers too; XXH3 uses the widest vectors; the miss history, compressed leaves and the rows of reverse scans are prefetched; a compressed run of one leaf is decoded only up to its first key; a finished prefetch of a get frees its page | Each 1% or less by the profile, which is below what can be timed here |

The profile is a checked-in file, because training during the build would double its time and need a cluster.

### Rejected

| Change | Result |
| --- | --- |
| Link-time optimization | Nothing alone, and under 1% with the profile, for 10 to 20 s per executable |
| An LZ4 decoder that copies 64 bytes per match without branching | 1.95 against the library's 2.65 µs per leaf, but 2.5 with its bounds checks |
| Caching rows from one in 32 or 64 hits on cached leaves | Nothing from the disk, and 2 to 5% for pipelined cached gets. The copies would displace leaves from a cache that just fits. |
| A larger thread cache in jemalloc, collected less often | Nothing |
| Hedging after twice the local disk's average latency | A hung disk was hidden after 2.4 instead of 2 ms |
| Keeping the table cache across adoptions; a cache of pack locations per thread | Not built: an estimated 1% each, and the second nothing at 4 TB |
| `io_uring` in the server | Not built: [its bound](io-uring.md) is 6% |

Scheduling was not the cause either. Median p99 of ten seconds each, in ms:

| | 80,000 reads/s | 90,000, on another machine |
| --- | --- | --- |
| As it is | 3.0 | 5.5 |
| The other threads yield every 0.3 ms | 3.2 | 4.9 |
| That, and busy readers yield every 0.5 ms | 2.9 | 5.1 |
| Stealing connections after 1 ms instead of 0.25 | 4.2 | 15 |

### Cached gets

A pipelined get takes 2.4 µs in the concurrent runs: 45% in the kernel, and 32% in the descents and the table cache, nearly all of it waiting for memory.
Those accesses also evict the sockets' state, so the same system calls take 1.7 times as long as in the null server. The profile suggested that half of the loss of 6 to 8%
against 0.2.0 came from two functions that were no longer inlined. Inlining them changed nothing measurable; the recorded profile left 3%, which is within
the range of the rounds.

### Result

On the 32-core machine the capacity rose from 77,000 and 81,000 to between 128,000 and 135,000 reads/s, at 29 to 30 µs per read for the whole process, while
0.2.0 stayed at 43,000 to 52,000. That includes the same day's changes to the memory cache and to adoption, and the data was aged for half as long.
Device reads per read fell from 0.53 to 0.48.

Of the single commands from a disk, a large `ROW.MGET` is the furthest behind memory, at 30 µs per key. Two earlier runs gave 27 µs, and 21 on 0.2.0; whether
that difference is noise was not examined. A reverse scan of 10,000 cached rows took 1.3 to 1.6 times as long as a forward one, and now takes as long.

## Large pages

One tenant that read values of 16 MiB gave the others a p99 of 73 ms. A fetch with a page over 256 KiB now runs on the fetch thread, so
that a reader neither takes its page faults nor verifies it. Together with copying the reply in slices, that left 10 and 14 ms in two runs of
`bench/ssd.py overload --phases large-values`. The page faults of the reply's memory remain on the readers.
