# Submitting disk reads without blocking a reader

## Problem

`io_submit` sleeps while the device's queue is full, in spite of `RWF_NOWAIT`. If another program has filled the queue of a hung device, a reader
that submits never returns. Version 0.4.0 therefore gave each reader a thread that submits for it. Every batch then cost a wakeup, a context switch
and an allocation, and a follower's capacity fell from 130,000 to 140,000 reads/s to 120,000 to 130,000.

## Options

| Option | Result |
| --- | --- |
| `io_uring`, which is said to defer a request that would block | On Linux 7.3 it does: of 400 reads of ext4 on a paused loop device, 128 entered the device, and the others waited in kernel workers. But issues 826 and 1184 of liburing show `io_uring_enter` asleep in `blk_mq_get_tag` on Linux 6.8, for ext4 and XFS. A process cannot test which kind of kernel it has, and Docker forbids `io_uring`. So it would have been a second path, for few installations. |
| Submit on the reader while the device has recently completed a read | Leaves the case in which the device hangs just then, and then every reader blocks. |
| Rely on connection stealing | It moves only idle connections, and the thief submits to the same device. |
| **Submit on the reader, and let a standby thread run its loop if the call sleeps** | Chosen. It works on every kernel and in containers. |

The standby thread resembles the monitor of Go's runtime, which hands a processor to another thread when a system call lasts. It is possible because a
loop submits between callbacks, where it has no open read section and nothing on its stack.

It inspects the reader every 10 ms while there are reads. A reader that is in the call but runnable has only lost its CPU, which is frequent at
capacity, so the inspection reads the thread's state from `/proc`. After a call has slept, the standby thread makes the submissions of the next 5 s,
as in 0.4.0. A device whose queue stays full thus stalls a reader for 11 ms in every 5 s.

## Measurement

The peak workload on one follower with four CPUs, 8 GiB of rows behind 1 GiB, three log nodes, 12 s on an idle 32-core machine; one run each. The baseline is the same
commit with every submission on the other thread, connections accepted on the control thread, and unpaced fills.

| | Baseline | Now |
| --- | --- | --- |
| Cores of the submitting threads; of the readers; both | 0.42; 2.81; 3.23 | 0.01; 3.19; 3.20 |
| Reads/s served | 84,272 | 86,918 |
| Failed reads | 32,978 | 0 |
| p99, ms | Failed | 382 |
| Median of first reads, ms | 3.4 | 2.5 |

The expected gain was most of the 0.42 cores. It is about 4% per read, since the reader now does the submission itself. Both runs saturated their CPUs. Two attempts to
compare capacities gave no pair of results; alone, the new version had 94,000 and 99,000 reads/s with 3 GiB behind 256 MiB.
