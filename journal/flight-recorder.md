# Attributing slow seconds

## Problem

In 5 of 24 benchmark steps the p99 was 29 to 109 ms, and nobody could say why. The health check `reads_slow` averages over 10 s, and misses the worst
kind of delay: a request that waits in its socket for a stalled thread is timed only from its `recv`.

## Options

| Option | Why not |
| --- | --- |
| Kernel timestamps on every receive | Exact, but `recvmsg` with a control message on the hottest path, and nothing under TLS without changes there |
| A trace of events in a ring, dumped on a slow second | Needs a tool to read it, and the causes are mostly outside the process |
| Sampling stacks or `perf` | Needs privileges |
| **Counters once a second, and the gaps between each reader's polls** | Chosen. A reader pays one clock read per poll. |

A gap of D between two polls of one of n readers delays (D - 5 ms) / n of a second's reads by over 5 ms. A gap in which the thread slept may only mean
that no request came. It counts on a node with over 2,000 reads/s per reader, and only as far as the kernel reports steal time or run delay.

The cause is whatever explains the most reads. A stall counts twice, because the disk reads that are in flight during it look slow too.
Steal time has a resolution of 10 ms per CPU, which is just enough: the smallest stall that makes a second slow is 15 ms on every reader.
