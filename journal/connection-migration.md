# Every CPU serves, and connections move

**Problem.** With half of the CPUs, reader threads were 70 to 90% busy on the SSD workload. With all of them, nothing is left for
the other threads, and a connection that never leaves its thread waits for every preemption of it.

## What delays a reader

`sched_switch` traces and `schedstat` of a follower with four readers on four CPUs: 12 GiB of JSON rows behind 1 GiB, 40,000 reads/s, an
8-core virtual machine with Linux 7.3.

- All background threads together take only 0.2 to 0.4 cores, but several dozen of their runs per second last 0.5 to 8 ms.
- Readers waited on a run queue for 0.42 to 0.53 s per second. **The largest cause was another reader**, which the kernel had woken on the
  same CPU. With one reader pinned to each CPU, the wait was 0.15 to 0.19 s.
- A kernel thread (`kdamond`) kept a CPU for up to 43 ms, and the host withheld 1 to 18% of a CPU. No scheduling class helps against those.

So the guess that background threads are the main cause was wrong, and the remedy has to work whatever holds the CPU.

## Design

| Option | Judgement |
| --- | --- |
| Background work in slices inside the reader loops | Covers a minority of the delay, and every long step of adoption, compression and reclamation would have to be divisible. Not built. |
| One epoll set for all threads | The ideal queue, but each request needs `EPOLLONESHOT` and another system call, and a session would change threads between any two requests. Not built. |
| More loops than threads, which any thread may run | A stalled thread still holds all connections of its loop, and each loop has a table cache, a disk queue and links to all peers. Not built. |
| A busy thread hands connections over | Cannot help while that thread does not run. Kept for uneven load. |
| **An idle thread steals ready connections** | Costs one uncontended compare-and-swap per request, and needs no privilege or recent kernel |

A connection whose session has no work is *parked*. A reader with spare time checks three others every 100 µs. If one has had work for 250 µs
without polling, it calls `epoll_wait` on that thread's set, and takes the parked connections among the ready ones. It builds a new session
from the old one's login, client entry and last position, because everything else in a session refers to its thread. A thread that was woken
but has no CPU looks asleep, so the check also calls `poll` on the epoll descriptor of a thread that has slept for 100 µs.

Every 20 ms, the control thread compares the readers' utilization. Where two differ by 15 points, the busier one hands over connections that
make up 0.6 of the difference. This also returns connections to a thread that has lost them. Checks and moves take 3.4% of the readers' CPU time at
3,700 moves per second, and the checks run only in otherwise idle time.

The requests that a thread has already received stay with it, as do sessions inside `MULTI` or a snapshot, and links to peers.

### The first version collapsed

In 16 of 21 runs one thread ended up with nearly all connections, and reads took seconds while three CPUs were idle. A thread was allowed to steal
if its own iterations were short, but an overloaded one has short iterations too, since callbacks have a time budget. And each of its
connections always had a read in flight, so none could leave. Now a thread steals only if it has been idle for a tenth of the time since its last
check, unless the other one has been silent for 10 ms. A saturated thread that is to hand connections over first stopped receiving from them until they were idle.

After a restart under load, that took seconds, because each connection already held a second's worth of requests. The four readers were then 99, 28, 16
and 99% busy for 2 s while reads waited for 1.5 s. Such a connection now only finishes the requests that it has started, and moves with its unparsed input.

## Measurements

Settings were switched every 2 s in random order under one load, since whole runs differed tenfold on these machines. Each cell has the
quartiles of the per-second p99 in ms, from the later second of each step.

| Readers | 80,000 reads/s, idle 32-core machine, Linux 6.18, 6 steps | 40,000 reads/s, noisy 8-core machine, Linux 7.3, 8 steps |
| --- | --- | --- |
| Four threads | 3.0, **5.5**, 11.6 | 2.0, **9.5**, 50 |
| Pinned | 1.7, **1.9**, 5.1 | 1.4, **5.1**, 27 |
| Connections move | 0.89, **1.26**, 1.37 | 1.3, **2.9**, 4.4 |
| **Both (kept)** | 1.02, **1.09**, 1.15 | 0.84, **1.12**, 1.51 |
| Both, never polling | | 1.3, **1.8**, 3.3 |
| Both, always polling | 1.01, **1.11**, 1.20 | 1.0, **1.25**, 2.6 |
| The same without `sched_yield` | 1.04, **1.39**, 1.51 | 0.81, **1.3**, 2.6 |
| Always polling; a timer makes background threads yield every 150 µs | 0.86, **1.17**, 1.45 | 0.88, **1.4**, 5.5 |
| Always polling; background threads have slices of 100 µs | | 0.88, **1.2**, 2.5 |
| Always polling; stealing after 120 µs | | 0.82, **1.2**, 2.0 |
| Never polling; fetch, warm and disk threads at nice 10 | | 1.1, **1.6**, 2.2 |
| Never polling; those and adoption with `SCHED_IDLE` | 40, **118**, 1,645 | 0.88, **1.5**, 3.7 |

Once connections move, the class and slice of the background threads matter little. `SCHED_BATCH`, with which a thread preempts nothing when it wakes
up, lowered the median p99 from 2.4 to 1.8 ms and from 2.2 to 1.7 ms in two later runs on the noisy machine, and to 1.5 ms with the control thread exempt.
The fetch and warm threads, which do most of that work, got it. `SCHED_IDLE` is harmless
at half the capacity and disastrous near it. Conditional polling stays: it is as good as always polling.

**Pinning on a shared machine** had been [the worst setting](reader-scheduling.md). With the generator, the primary and a follower with eight readers
on the same eight overloaded CPUs, the median p99 was now 148 ms with neither change, 78 ms with moving connections and 29 ms with both. Readers are pinned
only when each usable CPU has exactly one, so that several nodes on one machine cannot all choose the same subset.

## Starvation

With a reader on every CPU, a thread at nice 10 gets a tenth of a CPU under saturation, and adoption and checkpoints each need a little more. A primary
on two CPUs took 10,000 writes/s and closed-loop pipelined gets for 20 s, in one run each:

| Adoption and checkpoints | Checkpoints adopted | Thousand gets/s |
| --- | --- | --- |
| Nice 10, one reader | 20 | 398 |
| Nice 10, two readers | **9** | 692 |
| **Nice 5 (kept)** | 21 | 588 |
| Nice 0 | 20 | 609 |

A follower's median p99 at 90,000 reads/s was 1.5, 2.0 and 1.5 ms with nice 10, 5 and 0, and at 40,000 reads/s with much steal time 1.9, 2.6 and 3.5 ms.
The quartiles overlap in both cases.

## A flood of connections

A connection with one get costs the control thread 17 µs and a reader 38 µs. 10,000 of them per second left the median p99 of four CPUs at 2.3 ms against 2.2.
18,000 saturated two CPUs that served 15,000 reads/s: it rose from 3.0 to 87 ms, and reads were refused. The listener now accepts one connection per 100 µs of
the readers' idle time. That flood then got 5,200 per second, no read was refused, and the median p99 rose from 6.7 to 24 ms, in one run on a noisy
machine. So the harm is smaller, but not gone. A fixed rate was rejected, because it would also limit clients that connect per request on an idle node.
