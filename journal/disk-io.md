# Linux AIO, io_uring or threads for disk reads

**Problem.** A follower reads about one page from its disk per client read, so the interface's CPU time and wakeups count.
The product must also work where `io_uring` is forbidden, as under the default seccomp profiles of container runtimes.

## Options

| Option | Where |
| --- | --- |
| Linux AIO on the reader's thread: one `io_submit` per loop iteration, and an eventfd in its epoll set | `AioQueue` |
| Eight threads that call `pread` and post the result | `FileDevice`'s fallback |
| `io_uring`: the same batching, the ring in the epoll set, and no system call for completions | `experiments/microbenchmarks/disk_queues.cc` |

Not tried with `io_uring`: registered buffers and files, polling, and one ring for the sockets too
([io-uring.md](io-uring.md)). Registered buffers would save pinning the buffer, which is 2% of a follower's CPU time.

## Measurements

A 32-core virtual machine with Linux 6.18, ext4 and a virtio disk. Other jobs shared the machine and the disk, with a load
average of 60 to 110, so the latencies are poor and only alternating runs compare.

`taskset -c 28-31 build/release/bin/disk_queues --file-mib 1024 --reads 30000` reads 8 KiB at random, in a closed loop on
one event loop. Three alternating rounds:

| Concurrent reads | Interface | CPU per read, µs | Thousand reads/s | p50, µs |
| --- | --- | --- | --- | --- |
| 4 | AIO | 15.0, 15.0, 14.9 | 22, 27, 27 | 114, 119, 127 |
| 4 | `io_uring` | 15.6, 13.6, 17.7 | 25, 27, 19 | 121, 117, 132 |
| 4 | Threads | 50.4, 43.2, 37.2 | 20, 20, 21 | 171, 166, 158 |
| 32 | AIO | 7.0, 7.6, 7.9 | 55, 54, 65 | 522, 528, 430 |
| 32 | `io_uring` | 7.9, 6.4, 8.6 | 62, 63, 51 | 494, 457, 565 |
| 32 | Threads | 34.2, 31.8, 32.0 | 33, 35, 35 | 749, 670, 706 |

An earlier series on a slower disk agreed: with 32 reads, 8.9 to 10.1 µs for AIO, 8.5 to 9.4 for `io_uring`, and 43 to 51
for threads.

In the product, with `FileDevice::attach_loop()` disabled for the threads: `bench/ssd.py compare --data-mib 6144 --phases
gets-without-writes --warmup-seconds 3 --seconds 5 --bench-option read-rate=15000`. Three alternating rounds, without a
failed read:

| Interface | Follower's cores | p50, ms | p99, ms |
| --- | --- | --- | --- |
| AIO | 0.88, 0.88, 0.93 | 0.31, 0.31, 0.31 | 33, 4.1, 7.1 |
| Threads | 1.44, 1.49, 1.56 | 1,116, 0.80, 2.6 | 2,215, 50, 66 |

The readers' own time was the same with both, about 0.83 cores: waking a thread costs what submitting the read does.

## Decision

AIO stays. Threads cost the follower 1.6 to 1.7 times the CPU. `io_uring` is within the noise of AIO, because the time goes
to the file system and the block layer, which both share: of the 20% of a follower's profile in `io_submit`, 14 points are
in `iomap_dio_rw`.
