# Metrics, probes and the log without a cost to readers

**Problem.** `INFO` ran on a reader thread and took three mutexes that the low-priority adoption thread also takes. A
fourth had already caused stalls (`reader-stalls.md`), and every new field could add another. Logging wrote to stderr
under a mutex, from reader threads too.

## Where INFO runs

| Option | Result |
| --- | --- |
| Make every source lock-free | Not built. It holds only until someone adds a field behind a lock. |
| The control thread | Not built. A client that floods `INFO` would delay log application. |
| A monitor thread; the session suspends as for a slow read | Chosen. `/metrics` and the probes use the same thread. |

**Wrong guess:** that the whole reply could come from the monitor. Simulation seed 199 failed at once: the reader thread
served position 28 while an `INFO` reply with position 27 was on its way. That is linearizable, but the node's reported
positions went backward in the order of its replies. The `Snapshot` section, which needs no lock, is now formatted by
the reader thread at the moment of the reply.

CPU time per request, from `schedstat` over 2,000 requests, three rounds on a loaded machine: a scrape took 0.0 µs on
reader threads, 172 to 216 µs on the monitor and 90 to 101 µs on the HTTP thread. `INFO` took 56 to 70 µs on the reader
thread, where `PING` took 12 to 64 µs, and 55 to 83 µs on the monitor.

## Timing reads

The session already reads the clock when bytes arrive. A loop of 50 million recordings, thread CPU time, three runs:

| Option | ns per read |
| --- | --- |
| A second clock reading and a bucket search for every read | 47 to 50 |
| The same for one read in 17, with weight 17 | 3.1 to 3.6 |

The interval is prime because one in 16 would always time the same request of a pipeline of 16. Reads that leave the
fast path cost microseconds anyway and are all timed, so the tail that matters is exact. prometheus-cpp only serializes:
its own histograms are shared between threads.

## Checkpoint lag

The first version tracked one pending position and restarted its clock whenever a checkpoint passed it. On an
overloaded machine `fstore status` then said `healthy` with 18 s of writes outside any checkpoint: that method can
report half of the real lag. It now keeps the time at which each sampled position appeared.

## Readiness during a store outage

A node cannot tell its own isolation from an outage of the store. Failing `/readyz` on staleness would remove all nodes
at once in the second case, although cached reads go on. So staleness is a parameter that the balancer's owner opts into.

## The metrics listener beyond loopback

Basic authentication against the users file would send a database password over plain HTTP at each scrape. A separate
bearer token opens nothing but the metrics.

## The log

spdlog's asynchronous logger waits without limit for a blocked stderr when it shuts down. The sink formats on the calling
thread and pushes to a bounded queue. That was Boost's lock-free queue at first, so that no preempted low-priority thread
could hold a lock, but ThreadSanitizer reports races in it. It now has a mutex, held only for the push; reads do not log.
It avoids `gmtime_r`, which takes the C library's time zone lock. Only nodes queue; tools write
directly, so that their log stays in order with their output. A crash can lose the last queued records.

## Finding the followers

A list of current subscribers would make a dead follower vanish and the cluster look healthy, so the primary keeps
ended streams listed for five minutes. A member list in the store would also work without a primary, but adds a mutable
object and writes to it for a tool's sake; `--node` and the memory of `--watch` cover that case.

## promtool

conda-forge's `prometheus` package has no `promtool`, and installing Debian's starts a server. The test script unpacks
the one file from Debian's package.
