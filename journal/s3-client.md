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
