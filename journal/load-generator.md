# Load generator

## Problem

The targets are a p99 of about 0.3 ms and a p99.9 of 2 ms, measured from the intended send time. Any delay inside the
generator is charged to the server, so it must be small and visible. The result therefore has a `send_delay` row.

## Threads and pacing

Reader threads only draw a request, send it, parse the reply and hash its values. Checks, histograms and the history
file run on another thread, behind a queue that the readers append to in batches without a system call. Each reader has
its own `epoll_pwait2` loop with a timer slack of 1 ns.

Wrong guess: a thread would be about half busy at 40,000 reads/s. Against a two-thread null server, on a shared 32-core
AMD EPYC virtual machine that was also compiling (single 3 s runs, so the tails are noisy):

| Generator, 40,000 reads/s | CPU cores | p50 ms | p99 ms | Send delay p99 ms |
| --- | --- | --- | --- | --- |
| 1 thread | 0.94 | 0.122 | 0.504 | 0.438 |
| 1 thread, `--spin 50us` | 0.96 | 0.091 | 0.500 | 0.438 |
| 1 thread, `--spin 1ms` | 1 | 0.062 | 0.647 | 0.582 |
| 2 threads | 1.4 | 0.112 | 1.802 | 1.696 |
| 2 threads, `--spin 1ms` | 2 | 0.050 | 0.138 | 0.056 |

`perf` shows 71% of a reader's time in `send`, which on loopback also runs the receiver's TCP stack, and 30% in waking
the server's thread alone. Drawing and encoding a request take 6%. So one thread is nearly saturated at this rate, and
the tail is its own queue. The default is one thread per 20,000 reads/s. Spinning is off by default, because it takes
whole cores from servers on the same machine; turn it on when the generator has its own CPUs.

Kernel receive timestamps would hide the generator's receive delay, but then the figure would no longer be the latency
that a client sees. Not built.

## Merchant churn

The mean merchant has 1 MiB. Dropping ten a second would remove the data set in under four minutes, and recreating them
in full would add 10 MiB/s to a write workload of 5.5 MB/s. So one merchant in 20 churns, with 4 rows per table, and the
others hold the data. The churning ones are spread over the popularity ranks, so reads do race with their creates and drops.

## Sessions

Sessions that fail over to another follower would hide an outage and change the load of the survivors, so measured
sessions stay with their node and count failures. Monotonicity across nodes is tested by separate roaming sessions,
which move directly after a reply, when the next node is most likely to be behind.
