# epoll or io_uring

## Problem

An unpipelined get costs a `recv`, a `send` and a share of an `epoll_wait`. io_uring can replace them with one system
call per loop iteration. A null server does nothing but this I/O, so its gain bounds the product's.

## Options

- **epoll:** `fstore bench null-server`. Level-triggered, with 16 events per call in the first tables.
- **io_uring:** `experiments/io_uring_null_server`. One multishot receive per connection, a ring of 512 provided
  buffers, all sends of an iteration in one `io_uring_enter`, `SINGLE_ISSUER` and `DEFER_TASKRUN`. Same parser, replies
  and assignment of connections. Not tried: registered descriptors, zero-copy sends, and `SQPOLL`, which takes a core.

## Numbers

`bench/peers/run.sh --systems null null-io-uring`, on an idle 32-core AMD EPYC virtual machine with Linux 6.18. 250
connections and 12 generator threads; three alternating rounds of 2 s. The server's CPUs were 100% busy.

| Thousand gets/s | epoll | io_uring | Ratio per round |
| --- | --- | --- | --- |
| Unpipelined, 4 cores | 289, 285, 279 | 306, 292, 293 | 1.06, 1.02, 1.05 |
| Pipeline 16, 4 cores | 3,651, 3,909, 3,429 | 3,574, 4,057, 3,868 | 0.98, 1.04, 1.13 |
| Unpipelined, 1 core | 58, 46, 45 | 86, 106, 103 | 1.47, 2.32, 2.30 |
| Pipeline 16, 1 core | 660, 627, 660 | 957, 1,067, 1,065 | 1.45, 1.70, 1.61 |

| ms at 40,000 gets/s, 4 cores, 8 s | epoll | io_uring |
| --- | --- | --- |
| p50 | 0.067, 0.060, 0.063 | 0.068, 0.061, 0.061 |
| p99 | 0.155, 0.135, 0.136 | 0.159, 0.133, 0.138 |
| p99.9 | 0.64, 0.27, 0.24 | 0.86, 0.24, 0.49 |

The 1-core gain did not repeat on a shared machine of the same type with Linux 7.3 (unpipelined, 1.5 s runs):

| Generator threads | epoll | io_uring |
| --- | --- | --- |
| 5 | 62, 41, 80 | 67, 52, 57 |
| 2 | 67, 59, 56 | 54, 71, 57 |

There, `perf` puts 70% (epoll) and 73% (io_uring) of the server's time in `tcp_sendmsg` and 8% in `tcp_recvmsg`. Both
interfaces pay those, which leaves too little for saved system calls to double the rate.

Unverified explanation of the 1-core gain: wake-ups. Twelve generator threads against one core are mostly asleep, and a
reply that wakes one costs the server an inter-processor interrupt. Replies that are sent back to back find their thread
awake more often. It fits two observations: epoll's rate per core is lower on 1 core (46) than on 4 (71), and the
generator used less CPU against io_uring (15% against 20%) at twice the rate.

## Order and size of the batches

The guess was that level-triggered epoll freezes the order of busy connections, while io_uring serves them in order of
arrival, so that the replies to one client thread cluster. Variants of the null server on one core of a busy machine, with
5 generator threads, unpipelined; thousand gets/s in three alternating rounds of 1.5 s:

| epoll | Reply after each receive | Replies after all receives |
| --- | --- | --- |
| Level-triggered, 16 events per call | 83, 55, 69 | |
| Level-triggered, 256 events | 89, 102, 113 | 88, 103, 83 |
| Edge-triggered, 16 events | 83, 69, 105 | 92, 106, 101 |
| Edge-triggered, 256 events | 86, 102, 118 | 90, 117, 81 |
| io_uring | | 117, 119, 104 |

Most of io_uring's lead was therefore the null server's limit of 16 events, which nodes never had. It now takes 256. On
the idle machine with 12 generator threads, that did not raise its pipelined rate on one core (612,000), so io_uring's
gain there is still unexplained.

A follower that was edge-triggered whenever a receive had drained its socket served 346, 365 and 305 thousand pipelined
gets/s on one core against 361, 336 and 354, and 46, 44 and 45 thousand unpipelined against 48, 50 and 54. Reverted.

## With a disk

On the SSD workload a reader spends 17 to 20% of its time in `send`, 14 to 15% in `io_submit`, 8 to 9% in `epoll_wait` and 3 to 6% in `recvmsg`.
The io_uring null server therefore got `--file`: reads of a registered file into a registered buffer, on the ring that has the sockets. Both
null servers read 4 KiB for half of their lookups, with four pinned threads that do not poll, on an idle 32-core machine with Linux 6.18. Two
alternating rounds of 3 s:

| | epoll and Linux AIO | One io_uring |
| --- | --- | --- |
| Cores at 40,000 shop reads/s | 1.48, 1.48 | 1.36, 1.46 |
| Cores at 80,000 | 2.19, 2.28 | 2.05, 2.00 |
| p99 at 80,000, ms | 0.33, 0.34 | 0.40, 0.29 |
| Thousand gets/s, closed loop | 296, 299 | 290, 298 |

On a noisy 8-core machine with Linux 7.3, 40,000 reads/s took 1.65, 1.46 and 1.65 cores against 1.54, 1.17 and 1.58.

**Roofline.** At 80,000 reads/s the kernel alone takes 28 µs per read, and io_uring saves 2.6 µs of that; a follower takes about 40 µs. Entering
and leaving system calls is about 1% of a reader's time. The rest is inside them, and the same with both interfaces: TCP for both ends of the
loopback connection, the file system's mapping, and three exits from the virtual machine, to notify the device, to wake the client and to sleep.
Coroutine frames, signals, timers and posted callbacks together take about 2%, so they were left as they are.

## Sending replies back to back

To test the explanation above, a follower held its replies until 128 KiB or 1 MiB had accumulated or the poll's connections were done, and
optionally sorted them. Thousand cached gets/s on the same idle machine with 12 generator threads; medians of three steps of 1 s in one run:

| Replies | Pipeline 16, 1 core | Pipeline 16, 4 cores | Unpipelined, 4 cores |
| --- | --- | --- | --- |
| Sent at once (kept) | 435 | 1,709 | 203 |
| Held up to 128 KiB | 506 | 1,682 | 213 |
| Held up to 1 MiB | 478 | 1,718 | 210 |
| The same, sorted by descriptor | 455 | 1,667 | 205 |
| By arrival time | 433 | 1,776 | 222 |
| By the client's CPU (`SO_INCOMING_CPU`) | 456 | 1,707 | 223 |
| Null server, epoll; io_uring | 701; 1,292 | 4,306; 4,852 | 360; 359 |

The null server's doubling on one core repeats, but no order or batching of replies brings it to a follower, although waking the client is 19 to 25%
of a reader's time. The doubling depends on the clients' CPUs being idle: with a `SCHED_IDLE` loop on each of them, epoll and io_uring served 679 and
680 thousand gets/s, and without it 700 and 1,089 (one run each). So it comes from wakeups over loopback, not from saved system calls.

## Decision

The product keeps level-triggered epoll. Latency is equal, the gain of io_uring on 4 cores is about 5%, and the large
gain appeared only with one saturated core on one machine. With a disk it saves at most 6% of a follower's
CPU time and adds no capacity. It would need a second I/O path for TLS and for Docker. And a multishot receive belongs to one thread's ring, so
no other thread could [take the connection](connection-migration.md) while that one is stalled, which gains far more.
