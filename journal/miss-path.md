# The miss path under load

**Problem.** With 32 GiB of rows, 1 GiB of memory, 7 GiB of disk cache and a moving hot set, a follower had 65% hits, did
not sustain 40,000 reads/s, and slowed another client's cached reads. On a saturated path to the store it refused about
95% of its misses.

"Quiet" figures are from a 32-vCPU AMD EPYC virtual machine that ran nothing else. "Shared" ones are from six vCPUs of a
busy one. Each is one run unless it says otherwise.

## The attainable hit rate

The first guess was that eviction wasted the caches. A model of the generator's distribution (Zipf 0.99 over merchants
and keys, hot keys scattered over their table, a fifth of the reads at its end) says otherwise. It gives the hit rate
per row for 8 GiB of cache; "optimal" keeps the most popular pages, and LRU is Che's approximation.

| Cached unit | Optimal, fixed hot set | LRU, fixed hot set | Any policy, 10 s after the hot set moved | 40 s after |
| --- | --- | --- | --- | --- |
| 8 KiB page | 83.5% | 75.4% | 53% | 73% |
| 4 KiB page | 85.4% | 78.2% | 47% | 66% |
| Row | 90.3% | 85.4% | 39% | 53% |

The last two columns count first accesses at 58,000 rows a second, starting from an empty cache. While the hot set moves,
smaller units are worse, because a page also brings its neighbours. So 65% per read is near the limit, about 20,000 GETs
a second are inherent, and the follower has to sustain them. Neither smaller pages nor a row cache was built.

## What a miss costs

Profiles at 11,000 GETs/s on shared CPUs, unsigned and without TLS:

| Thread | CPU per GET | Largest parts |
| --- | --- | --- |
| Store client | 105 to 130 µs | Kernel 42% (send 12, receive 7, `epoll_ctl` 6, page faults 5), libcurl 29%, jemalloc 8% |
| Fetch | 27 µs | Flat: checksum, disk index and allocator at 7% each |
| Warm | 22 µs | Purging, mostly TLB shootdowns: see [the memory limit](memory-limit.md) |
| Reader | A few µs | Repeated executions run from the CPU cache |

Thread handoffs and the cache's mutex, the suspects, are small: under load each wakeup carries a batch. No libcurl
function stands out, so only another HTTP client would remove much, and that was not built. The receive buffer of readers'
GETs went from 64 to 16 KiB, because libcurl allocates it for each request and jemalloc's thread cache ends at 32 KiB.

## Why the backlog was permanent

An overloaded follower made 35,000 page fetches a second to serve 4,000 reads. Sessions prefetch for their queued
requests. Once a session lagged by more than a page's time in the probation queue, about 0.6 s, its pages were evicted
before use and fetched again, one request at a time, which added lag.

Prefetched pages now stay pinned until their read has run, eviction passes over pinned pages, and all sessions share an
eighth of the cache for this. The limit on pending calls rose from 1,024, which this workload nearly reaches without
queueing, to 2,048. Quiet, 30 s with one move of the hot set, together with the
[synchronous disk reads](disk-cache.md#reads-on-the-reader-thread):

| Version | Failed reads | p50 | p99 |
| --- | --- | --- | --- |
| Before | 8,130 | 382 ms | 4,329 ms |
| After | 0 | 32 ms | 235 ms |
| With [one arena for pages](memory-limit.md#one-arena-for-pages), 24 s, on another such machine | 152 | 200 ms | 1,896 ms |

The last run started its measurement with a backlog, and spent 0.7 cores on the thread that purges. Whether the arena or the
machine made it worse is not known.

## Cached reads of other clients

In that last run a second client had a p99 of 0.4 to 1.1 ms once the backlog was gone, and 13 to 69 ms in each second before.
A reader ran all posted callbacks, which means all sessions whose pages had arrived, before it polled its sockets again. It
now polls after 200 µs. On shared CPUs, at 30,000 reads/s and together with less purging, one pair of runs gave 5.2 ms before and 1.4 ms
after. Two further pairs, in which other work starved the store and 60% of reads failed, gave 10.9 and 6.5 ms before, and 20.7 and
5.6 ms after. The gain is therefore not established, and the scenario was not repeated at full size.

## Overload

`bench/cold_cache.py overload --data-mib 1024 --memory-mib 64`, shared. A quarter of the reads hit and a miss takes about
1.4 requests, so about half of the reads can be served. The table has the share that was, within the client's 5 s.

| Version, cumulative | Path of 100 requests/s | Path of 2,000 requests/s |
| --- | --- | --- |
| First in, first out (two runs) | 7%, 18% | 8%, 12% |
| Newest first after 1.5 s; reads 2.5 s late are shed while the fetcher is congested | 25% | 23% |
| Newest first after 1 s, failing after 2 s; shed at 2 s | 40% | 27% |
| Also shed while 256 requests are in flight | 52% | 35% |

Newest first alone was not enough: a session whose first read is among the old requests waited for its full timeout,
and the client dropped the connection with everything behind it. Refusing at once when the queue is long was rejected,
because it also refuses bursts that the store would deliver in time. For the same reason old requests fail only after the
queue has been served newest first for a second, which a backlog after an outage does not take. A read that has produced
rows is never shed.

## The mutex of the page cache

The low-priority adoption thread takes it, and so did every miss. Priority inheritance does not apply to nice values, and
sharding only lowers the odds. The fetch thread now looks pages up without the lock and inserts with `try_lock`; a page
that must wait stays in the table of fetches in flight. Lookups in the disk index give up after some tens of microseconds
and go to the store. The gain was not measured by itself; a test holds the mutex while reads complete. The locks of the
allocator, the reclaimer and the disk writer's queue are still shared, for well under a microsecond at a time.

## Two sequential requests

The first test with a deep tree and a small cache found three. All interior pages shared one queue, so pages of level 1,
which are 150 times as many, evicted those of level 2. Higher levels now have their own queue.

## Sustaining the large scenario

**Problem.** The scenario still failed 7 to 30% of its reads. The follower's capacity was barely above the load, so the
backlog of a cold start took over 30 s to drain, and adoptions fell behind meanwhile.

One run each of 24 s after 15 s of warm-up, on 15 CPUs of a machine whose other CPUs were in use:

| Version, cumulative | Failed reads | p50 | Cached client's p99 | Cores: store client; fetch; warm |
| --- | --- | --- | --- | --- |
| Before | 70,446 | 2,080 ms | 24 ms | 2.55; 0.83; 0.25 |
| 2,048 connections on eight threads | 211,352 | 2,668 ms | 13 ms | 2.75; 0.85; 0.47 |
| [Free memory is counted instead of purged](memory-limit.md#free-memory-of-other-arenas) | 26,811 | 1,544 ms | 2.3 ms | 2.87; 0.85; 0.12 |
| Prefetched pages are handed to their read; disk hits are admitted on reuse (two runs) | 30,455; 106,666 | 2,986; 889 ms | 1.7; 47 ms | 3.04; 0.77; 0.12 |
| [Beast instead of libcurl](s3-client.md#replacing-libcurl), on four threads (three runs) | 0; 0; 0 | 40; 29; 27 ms | 2.9; 0.91; 0.91 ms | 1.5; 0.76; 0.11 |

The first guess, from Little's law, was the limit of 1,024 connections. It was CPU time: the store client and the store
together filled the ten CPUs that were not pinned.

- **Handing over.** A prefetch pinned its pages, but the read looked only in the cache. In a backlog it read them from
  the disk again, and its lookup counted as a second hit, which protected pages that had been used once. The rule that
  eviction passes over pinned pages is gone with that. A read whose prefetch is still running now waits for it instead of
  requesting the same pages.
- **Admission.** A page from the kernel's cache costs a reader 6 µs, and caching it costs the fetch thread more. A full
  cache now takes it only if the table of ghosts has seen it recently. These two changes were measured only together:
  disk hits fell from 38,000 to 29,000 to 32,000 a second in a backlog, and the failures did not.
- **Executing queued reads speculatively**, and keeping their replies, would halve the readers' work in a short backlog.
  It was not built: once one `MAXSTALE` read has to be repeated on a newer snapshot, all later replies are too old, and
  that happens exactly in a long backlog.

**Open.** A reader's arena grows during a backlog, and the first touch of a huge page takes 10 ms or more in a virtual
machine. That is the cached client's p99.9 of 2 to 10 ms.
