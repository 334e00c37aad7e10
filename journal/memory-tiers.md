# Fewer device reads: eviction by hits per byte, and compressed entries

**Problem.** With 12 GiB of JSON rows behind 1 GiB, a follower made 0.77 device reads per read, and 1.18 with 64 GiB. The
cache had 650 to 700 MiB of the limit
([why](memory-limit.md#budgets)), and kept everything uncompressed.

## Method

`experiments/microbenchmarks/device_reads.cc` drives the product's trees, lookups, cache and warming in virtual time, at an eighth of the
scale: 250 merchants, after 600 s of writes. It has no garbage collection and no merge steps. Fewer merchants are less skewed, so it is
15 to 30% above real followers; use it for ratios. It is deterministic, and a run takes a minute. Unless stated otherwise, figures are its
device reads per read in the last interval of `device_reads --seconds 400 --report-seconds 100`, with `--data-mib 8192` for 64 GiB.

## Each lever

| | 12 GiB | 64 GiB |
| --- | --- | --- |
| Before: S3-FIFO with a row queue | 0.90 | 1.53 |
| The new eviction and admission, in the same memory | 0.83 | 1.22 |
| That, and only the fixed budget (a quarter more memory) | 0.77 | 1.10 |
| That, and only the compact index | 0.80 | 0.95 |
| That, and only compressed leaves | 0.74 | 1.15 |
| That, and only compressed rows | 0.75 | 1.13 |
| All of them | 0.58 | 0.78 |
| Then, gets' pages at the fifth miss instead of the fourth, and the changes for [restarts](#restarts) | 0.588 | |
| Then, a scan reads its uncertain last leaf only with its neighbor | 0.584 | |
| Then, a new page is encoded at once if its predecessor was encoded or evicted | 0.559 | 0.77 |

| Other workloads | Before | After |
| --- | --- | --- |
| Random values | 0.90 | 0.74 |
| UUID keys; with 64 GiB | 0.96; 1.97 | 0.60; 0.85 |
| A hot set that moves every 100 s; with random values | 0.76; 0.76 | 0.48; 0.63 |

Nothing was measured at 4 TB. There, runs and fixed overhead vanish and the index does not, which is why runs got no filters.

Real followers with 4 CPUs at 40,000 reads/s and 10,000 writes/s, on an otherwise idle virtual machine with 8 cores, by the kernel's count of
device reads. One run each:

| Data; limit | Commit | Minute 3 | Minute 15 |
| --- | --- | --- | --- |
| 12 GiB; 1 GiB | 20042d8 | 0.71 | |
| The same | f92e164, without the last three lines of the first table | 0.47 | 0.52 |
| The same | 26b608e | 0.45 | 0.48 |
| 32 GiB; 547 MiB, which gives half of the cache | 056da27 | 0.72 | |

The count still rises by 0.004 a minute at the end, as the data grows and merges scatter the leaves of scans.

**CPU time per read did not fall.** Three alternating runs with `--threads 2`, seconds 80 to 120:

| | Device reads per read | µs per read | Readers | Adoption | Fetch thread |
| --- | --- | --- | --- | --- | --- |
| 20042d8 | 0.70, 0.70, 0.69 | 48.2, 48.6, 47.5 | 41.8, 42.2, 41.6 | 2.0 | 0.8 |
| 056da27 | 0.45, 0.44, 0.45 | 53.1, 50.1, 52.8 | 43.7, 41.4, 43.6 | 3.6 | 1.8 |

The newer commit also has the fair queues and the new miss path, which were not measured apart. In one profile, LZ4 and the compact index
took a tenth of the process's time, including the pages from the disk. I had valued a device read at 25 to 45 µs when choosing how much to compress. If it is
much cheaper, encoding new pages at once is the first lever to undo: it saves 0.025 reads for about 1 µs of adoption and more decoding.

## Eviction and admission

Entries now range from 200 bytes to 8 KiB in five forms, and the old rule, steps in proportion to the bytes of two queues, did not extend to
that. GreedyDual-Size does: an entry is due after a period inversely proportional to its size, on a clock that only eviction advances. The
history of misses uses the same clock, so admission asks the question that eviction asks, and tunes itself: strict admission slows the clock,
which lengthens the windows. Probation needs no size either; it stays below its cap of a sixteenth, and caps from 2% to 10% gave the same result.

Every parameter is on a plateau. From 0.594, with 104 instead of 109 MiB:

| Change | Result |
| --- | --- |
| A get's page at miss 3 or 6 instead of 4; windows halved or doubled | 0.594, 0.596; 0.599, 0.594 |
| An entry keeps 2 hits in reserve instead of 4; an admitted entry starts with one | 0.598; 0.593 |
| One remembered miss per 128, 512 or 2,048 bytes instead of 256 | 0.591, 0.602, 0.646 |
| Twice the hits to stay plain | 0.589, with a quarter more hits on encoded entries |
| An unhit new run is encoded instead of evicted | 0.587, with 75% more compressions |
| Rows at their first miss (an earlier version, at 0.613) | 0.680 |
| Rows are also taken from compressed leaves (at 0.602) | 0.613 |

Admitting pages at their second miss follows a moving hot set better (0.455 against 0.501), for twice the compressions.

**Wrong guesses.** I expected rows taken from compressed leaves to free the leaves that one hot row keeps. But scans need those leaves
anyway. And a miss that probation records must expire within one period: with one page size the clock advances in whole periods, so a
repeated scan could otherwise enter the protected queues for two of them.

## Encodings

An entry changes form in place, under one key: eviction encodes it, and the reader that makes its 64th hit in a period has it decoded.
Keeping the bytes that came from the disk would save a compression of 13 µs per admitted leaf, one in 20 reads, but would not serve rebuilt pages,
stored format 1, or a cache that has just become full.

- **Index.** Columns of packed bits: 8 bytes of checksum, 3 of lengths, and under 2 of key. An alphabet per page shrinks a UUID's suffix from 34 to
  21 bytes. A search compares only the keys whose shared prefix equals the part matched so far. Truncated separators would be
  smaller for random keys, but scans and large leaves rely on exact first keys.
- **Leaves.** Tags and offsets stay plain, so an absent key costs no decompression, and a get decompresses half a leaf on average.
- **Rows.** LZ4 alone gives 1.3×. With 8, 32 and 64 KiB of sampled rows as the dictionary it gives 2.8×, 3.0× and 3.1×, in 1.4 µs, and decodes in
  0.3 µs. The benchmark has three schemas; many more would gain less.

| Not built | Why |
| --- | --- |
| The dictionary for leaves too | 3.4× instead of 2.7×, but a hit takes 3.7 instead of 2.2 µs, which cancels the saved reads |
| Filters and key lists for runs | All reads of runs are 0.055 per read, and an estimated half of them want a row of that run |
| Skipping the warming of recent and lukewarm leaves; of runs | No change; 0.591 instead of 0.584 |
| Log-structured segments instead of jemalloc | An estimated 7% more entries, or 0.015 reads |
| Resuming a lookup after its fetch | The repeated lookup finds everything in the CPU's cache. It no longer counts hits, which had doubled those of its pages. |

A cache that holds everything encodes nothing. In `table_layout small`, three alternating runs on a busy machine, a get took 1,508, 1,540 and
1,695 ns before and 1,574, 1,427 and 1,331 ns after; a scan 6.2, 6.2 and 8.0 µs against 6.7, 5.8 and 5.7.

## Restarts

With 1 TB behind 16 GiB, the fetch thread spent 0.9 cores on the page faults of free memory, under the cache's mutex, for leaves that were
never read again. A node whose database cannot fit now admits rows at once and leaves at their third miss, and pages are copied outside the mutex.
The hash table and the miss history grow with the content; with 64 GB they would otherwise have been 3 GB, touched at random in the first second.

| Leaves enter free memory at | Reads per read in the first 3 s; the next 3 s | Cache after 3 s |
| --- | --- | --- |
| Miss 5, or 3 for scans | 2.60; 1.42 | 33 MiB |
| Miss 3 (chosen, with the last line's exception) | 2.46; 1.31 | 37 MiB |
| Miss 2 | 2.31; 1.24 | 49 MiB |
| Miss 2, or 1 for leaves under 4 KiB, which are mostly runs | 2.21; 1.21 | 50 MiB |

The fetch thread also inserted up to 4,096 entries without yielding, with interior pages waiting behind rows. Fixing that and encoding the
index in one pass took it from 0.5 to 0.3 cores at 192 GiB behind 3 GiB, and the refusals in the first nine seconds from 85,000 (one run) to 27,000 and 0.
Such a node still needs more than one device read per read for ten seconds.

## A moving hot set

The slow minutes of a long run began in the second in which the hot set moved. Per-second counters showed no burst of eviction, compression or adoption. The
readers' misses doubled or tripled, and the virtual disk and the CPUs then had no reserve for steal time or for [the allocator's purges](entry-heap.md).

Device reads per read from `device_reads --hot-set-seconds 300 --seconds 330 --report-seconds 1`:

| A leaf is admitted at a get's; a scan's miss number | First 100 s | Steady | Seconds 1, 2 and 3 after the move | Its first 30 s |
| --- | --- | --- | --- | --- |
| 5; 3 | 0.753 | 0.547 | 1.16, 0.98, 0.91 | 0.648 |
| The same, but small leaves at once | 0.751 | 0.547 | 1.16, 0.98, 0.91 | 0.644 |
| 3; 2 | 0.725 | 0.553 | 1.11, 0.90, 0.84 | 0.582 |
| 2; 2 | 0.723 | 0.560 | 1.07, 0.84, 0.78 | 0.542 |
| 1; 1, and rows too | 0.714 | 0.638 | 0.96, 0.72, 0.65 | 0.505 |
| 3; 2, and free memory admits everything, compressed | 0.694 | 0.550 | 1.11, 0.90, 0.83 | 0.584 |

So four fifths of the first second's misses are compulsory, and admission decides only how long the rest lasts. The third line was chosen. It had been too
expensive at 13 µs of compression per leaf, so a leaf from a disk now keeps its stored LZ4 block, which also covers the tags and offsets. That costs 0.004 reads per read.
Free memory admits the leaves of scans and the rows of gets at once, compressed. Admitting the leaves of gets too would fault in 100 MB/s just after a restart.

**A bug in that.** I took a stored block for verified because its plain page was. But LZ4 accepts a match at distance 0. It fills such a match with zeros, so one
flipped bit in a run of zeros passes the checksum, while the partial decoding of a get leaves the buffer's old bytes there. A test that flips every bit of a block
returned a wrong row. Admission now looks for such matches, and compresses that page again.

### Thirty minutes

| p99 of each minute, ms; failed reads | 1a62d98 or 54b642b | a97ee90 |
| --- | --- | --- |
| A fixed hot set | 0.68 to 5.9; none | 0.60 to 4.1; none |
| It moves every 2 minutes | 1.2 to 4.7, and 6.8 to 281 in ten minutes; 0.06% | 0.52 to 4.0, and over 5 in six minutes; 0.18% |
| Uniform keys | 1.5 to 5.05; none | 0.43 to 2.8; none |

The first nine moves left no second above 12 ms. In the second of the tenth, steal time rose from 0 to 21%, and it reached 50% half a minute later. The reads waited
for the disk, whose p99 was up to 25 ms, and many were refused. The fifteenth move, at 18% steal time, did the same. The null server then had a p99 of 13 ms at 16%.
So the host was contended, but the first onset is too exact for a coincidence: the move's device reads, or the page faults of the backlog's buffers, may have provoked it.
A repetition of 24 minutes on another machine, with at most 3.6% steal time, had 0.41 to 2.8 ms, no failed read, and no second above 18 ms in twelve moves.
**Open:** a move still doubles the device reads for several seconds, and a device without that reserve builds a backlog.
