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

## Decision

The product keeps level-triggered epoll. Latency is equal, the gain of io_uring on 4 cores is about 5%, and the large
gain appeared only with one saturated core on one machine. It would also need a second I/O path for TLS.
