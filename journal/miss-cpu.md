# CPU time per miss

**Problem.** A miss took about 9 coroutine frames, 23 allocations and 9 mutex acquisitions, and a follower's readers were nearly saturated.

## Where the time goes

`perf` on an 8-core AMD EPYC virtual machine with a virtio disk: one follower on four CPUs, `--busy-poll 0`, 3 GiB of JSON rows behind
256 MiB, 60,000 shop reads a second. A read took 38 µs and 0.6 pages from the disk.

| Part | Share | µs per page from the disk |
| --- | --- | --- |
| `io_submit`, of which a third notifies the device | 13.6% | 8.6 |
| The device's interrupt, in a run where it fell on the follower's CPUs | 2.3% | 1.5 |
| Decompressing and verifying | About 3% | 2 |
| Choosing a copy, the queue, and the fetcher's coroutines | About 2.5% | 1.6 |
| The allocator, for everything | 2.8% | At most 1.8 |
| The session's coroutines for a read that waits | About 1.5% | 1 |
| Not specific to a miss: sending 26%, polling 7%, receiving 5%, lookups and the compressed memory tier | The rest | |

The first three rows are the roofline for this interface and format, 12 µs. A miss takes about 16.5, so removing all other code would save 7% of a read.

## Tried

| Change | Result |
| --- | --- |
| Completions are taken from the kernel's ring | No `io_getevents`. Kept; not timed by itself. |
| Pages are decoded in the completion, from a pooled buffer | No buffer or request object per read. Kept, for its bound on memory. |
| Prefetching the compressed bytes before decompression | 45.7 µs per read against 45.7 |
| With that, a pool of coroutine frames, an inline first waiter in `Signal`, and no notification by a `TaskGroup` that nobody awaits | 45.2 µs |

The last two are medians of 13 alternating rounds at 36,000 reads/s on two CPUs, with a range of 42 to 52 µs; two copies of one binary
differed by 0.4. They would have removed about nine allocations and two locks, and were not kept. jemalloc's thread cache is already a pool,
and the locks are uncontended.

A get that misses therefore still takes about 23 allocations and 9 locks, counted by interposing the library calls. The first guess, that
those counts mattered, was wrong. What lowers the cost of a read is fewer misses.

## Large pages

One tenant that read values of 16 MiB gave the others a p99 of 73 ms. A fetch with a page over 256 KiB now runs on the fetch thread, so
that a reader neither takes its page faults nor verifies it. Together with copying the reply in slices, that left 10 and 14 ms in two runs of
`bench/ssd.py overload --phases large-values`. The page faults of the reply's memory remain on the readers.
