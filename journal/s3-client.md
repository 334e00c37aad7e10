# S3 client: threads, timeouts and hedging

## Problem

One client carries log PUTs (on every write's latency), page GETs (tens of thousands a second on a cold follower) and
16 MiB packs. None may delay another, and a stalled request must not hold up the log.

All figures come from a throwaway closed-loop program that compares every returned byte, against the page store on
loopback: client on 4 cores and store on 4 others of a 32-core AMD EPYC virtual machine that was also compiling. Runs
last 2 to 4 s, requests are unsigned, and ranges are 16 KiB.

## Priorities

A single queue with reserved connections was the plan. It was not built: the priorities would still share a thread, and
a 16 MiB GET costs 22 to 31 ms of client CPU (verification included), which a log PUT would wait behind. Each priority
has its own threads and connections instead, and no scheduler is needed.

## Throughput

1,000 GETs in flight on profile `s3`, whose latency alone allows about 35,000 a second. Three alternating runs:

| Design | GETs/s | Client CPU per GET |
| --- | --- | --- |
| 1 thread, multi handles of 16 connections | 11,400, 14,000, 15,200 | 92, 74, 70 µs |
| 4 threads, multi handles of 16 connections | 32,700, 30,200, 31,600 | 78, 88, 89 µs |
| 4 threads, one multi handle each (chosen) | 31,800, 26,600, 31,700 | 89, 81, 83 µs |

The wrong guess was that libcurl 7.88's linear scans of its connection cache would be the limit, so the first version
split each thread's connections over many multi handles. The profile was flat: 41% kernel, 23% libcurl, and no libcurl
function above 1%. At 256 connections per thread the split saves no CPU, and each handle would parse the CA bundle
again, so it was removed. One handle with 1,000 connections was not measured.

The final code gave 28,200 to 29,200 GETs/s at 113 µs while the machine was busier. With profile `none` it gave 49,600
GETs/s, and with eight 16 MiB transfers in flight 1.5 GB/s down and 1.2 GB/s up (one run each).

## Hedging

A GET is duplicated after the 95th percentile of the last 256 latencies. 200 in flight, profile `s3`, milliseconds:

| Store | Hedging | p99 | p99.9 | Requests sent |
| --- | --- | --- | --- | --- |
| Healthy, 2 runs | off | 76, 77 | 103, 109 | 1.00× |
| | on | 77, 74 | 98, 92 | 1.05× |
| 2% of GETs stall for 500 ms, 3 runs | off | 528, 529, 527 | 561, 558, 554 | 1.00× |
| | on | 93, 94, 92 | 130, 132, 145 | 1.05× |

On a log-normal store it does nothing for p99: the duplicate starts near 55 ms and needs another 25. It is on because of
the second case, for 5% more requests. PUTs are not hedged, since two copies of a conditional PUT would make a 412
routine.

## Timeouts

libcurl's low-speed limit counts whole seconds, so the client polls each transfer's byte count eight times per stall
timeout. The timeout doubles after each stall: a fixed 1.5 s would never complete on a store that takes 2 s. With one
injected stall, a 16 KiB control PUT finished in 1.73 s.

## Checks against other implementations

The signer is our own, because the page store needs the same code to verify. It matches botocore on a fixed request
(a unit test), and MinIO accepts it over HTTP and TLS, with spaces, `+`, `%`, `=` and non-ASCII characters in keys. On
MinIO, 50 rounds of 16 racing creates had one winner each, over both protocols; an untrusted certificate and a wrong
host name were refused.

A 404 without an S3 error code is an error, not "absent". Absence marks the end of the log, and a misrouted proxy must
not be able to assert it.

## Replacing libcurl

At 23,000 GETs a second the client took 3.0 cores, 130 µs per GET: libcurl 34%, the kernel 38% (a sixth of that in
`epoll_ctl`, since libcurl adds and removes the socket for each transfer), and libc and the allocator 15%. No function
stood out, so the earlier verdict had been to live with it. But the follower of the `large` scenario was short of CPU,
and more connections made it worse; see [the miss path](miss-path.md#sustaining-the-large-scenario).

| Option | Verdict |
| --- | --- |
| libcurl on eight threads | Tried: the same CPU time per GET, and 10 MiB of buffers and handles per thread |
| Asio and Beast's streams | A second event loop, and a second TLS implementation to configure |
| **Beast's parser on the existing `Socket`** | The server side already works this way. 67 µs per GET, most of it the kernel's. |

What libcurl did, and this client now has to: look up names off the request path (every 5 s, keeping the old addresses
on failure), fall back between addresses, repeat a request once when a reused connection was closed, read a refusal that
arrives during an upload, and never take surplus bytes as the next response. `tests/http/client_test.cc` covers these.
Two workarounds for libcurl 7.88's socket callbacks and the only ThreadSanitizer suppression went away. libcurl still
parses the store's URL and percent-encodes keys. TLS sessions are not resumed.

## Congestion control

**Problem.** Three followers restarted under full load against a store with half a CPU. After 10 s their readers had
2,048 connections each, prewarming starved, and writes failed for 45 s. The limit on readers' requests fell only after a
1.5 s stall and doubled in each round trip, so the queue at the store was near 1.5 s most of the time.

| Version, cumulative; one run each | Warm after | Failed writes | Write p99 |
| --- | --- | --- | --- |
| Before | Over 60 s | 424,094 in 70 s | 10 s |
| The limit falls by one for each response over 250 ms, and grows only while it is used | Over 60 s | 199,042 in 60 s | 10 s |
| Readers stay at 128 requests while prewarming requests are slow | 31 s | 0 | 0.42 s |
| Requests queued for 1 s are refused; on a busier machine | 27 s | 0 | 3.4 s |
| Readers stay at 128 requests until prewarming ends, or for 60 s | 14 s | 0 | 0.33 s |

Without any reads, the same followers were warm after 12 to 18 s. Two more runs of the fourth version did not become warm
in 45 s; they reused a store that had grown, on a machine that was slower at the time.

The wrong guess was that a short queue at the store is enough for the writes. A fresh 100 KB PUT then took 0.1 to 0.4 s,
yet writes took 3 to 10 s: the log put its whole backlog into one segment, on one connection. That is fixed in the
[log writer](log-durability.md). Lifting the readers' limit whenever prewarming looked healthy oscillated.

A target relative to the store's minimum latency was rejected: a node that starts during congestion takes the queue for
the minimum. The price of a fixed target is that a store whose median is over 250 ms gets 64 concurrent reads per node.

### On separate machines

On commit b61cb2a, the store, the primary and eight followers were killed at once under full load, and restarted with
empty disks. Seven followers came back; the script restarted one follower and the former primary before their ports were
free. All served within 0.9 s, and writes resumed after 4.1 s, with a p99 of 0.5 to 4 s but no further failure. The store's
machine sent 450 MB/s, so seven copies of 3 GB needed at least 47 s. No follower was warm after 60 s, all were when next measured after 115 s, and nearly all reads
failed for at least the first minute. Each had read 5.3 GB: gaps between pages, pages that checkpoints replaced meanwhile, and
the readers' own. No answer was wrong.

Most of those reads timed out although their rows were cached, because each session waited behind a miss. So a miss is
now refused at once while the readers' queue has stood for 250 ms. In the local scenario that alone made it worse (596,000
timeouts against 454,000): prefetching stopped, the queue stayed short, and late reads no longer counted the fetcher as
busy. With the limit itself counting as busy, 633,000 reads failed instead of 808,000, of which 489,000 timed out, mostly those of the
first 5 s. One run each, the last two on busier CPUs.

**Open.** A database that fits in memory is prewarmed in the order of its packs. On a slow path, the hottest tables first
would serve more reads sooner, for more requests.

### Background requests

On d32de8b, 24 empty followers joined eight on separate machines, with no reads at all. **Nearly all writes failed for the four minutes that
the run lasted** (1,328,292 in the first 150 s). Each node had up to 128 background connections, for prewarming and for each
checkpoint's new pages. The store's link then had a round trip of 160 ms instead of 2, and lost so many packets that
a connection took 1 to 2 s to open. The tunnel's packets of 60,000 bytes make this worse than on most networks.

| Signal | Verdict |
| --- | --- |
| A request's latency, as for readers | A distant store would lose the concurrency that its checkpoints need |
| The kernel's round-trip estimate | One sample per request, smoothed over eight: too slow. The receiver's estimate includes the store's latency. |
| **The rate of a response body, against the best seen** | Independent of the time to the first byte, and available during a transfer |

One run each. The local runs have eight followers, 512 MiB, and a link of 1 Gbit/s with a queue of 18 MB (`tc tbf`).

| | Before | After |
| --- | --- | --- |
| Local: packets dropped | 21,471 | 0 |
| Local: write p99 of a typical second; the worst sampled | 250; 620 ms | 165; 455 ms |
| Local: followers warm within 60 s | 0 | 3 |
| Separate machines: failed writes | 89% in 150 s; 24 followers, 2 GiB | 3.5% in 130 s; 32 followers, 1 GiB |

In the last run the write p99 of a second was still 0.2 to 10 s, checkpoints lagged by 24 s, and the followers had 0.4 to
1.7 GB of the 2 GB after 130 s, about half of what each had read.

**Open.** A cold follower fetches every new page of each checkpoint, because it cannot rebuild them, and 32 of them
need more than that link carries for this alone. A node that is not warm could skip pages whose predecessors it does not have.

## The limit on reads in version 0.6.0

One limit on the clients' store requests in flight keeps them from delaying any node's log and root requests. It starts at
512. Each reply within 250 ms raises it by one, up to 2,048; each slower one lowers it by one, and each round of stalls halves it,
down to 64. Each status 503 or 429 lowers it by one, down to 16, and for a second it then grows by only 3% per round trip.

## Timeouts and limits in version 0.6.0

- An attempt that transfers nothing for the stall timeout is retried with twice that timeout. An upload adds 1 s per
  4 MiB to it, and 1 s per MiB to the request timeout, which does not end a transfer that progresses at over 4 KiB/s. Pooled connections that were idle throughout a stall
  are closed, since a NAT or load balancer may have dropped them all.
- A download that outlasts the stall timeout is compared with a second one, which continues if it is four times as fast.
- A DELETE is repeated for only 2 s, since its reason may have lapsed; then the node or tool decides again.
- A listing of the log may take 60 s. Its stalled attempt continues beside the repetition, since [MinIO](../docs/stores.md#minio) lists a long log slowly.
- For 5 s after an upload of 32 KiB or more has been slow, such uploads may stall for the whole request timeout. If one exceeds that, their concurrency halves.
- Reads in flight have an [adaptive limit](../docs/caching.md#overload), which also obeys throttling.
- The limit on background requests halves, down to 2, while a response body arrives at under 8 MiB/s and under a quarter
  of the best rate seen. It grows by half each second afterwards.
- The host name is looked up at most every 5 s, in the background, and new connections are spread over its addresses.
