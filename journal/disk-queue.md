# The disk's queue

## Problem

An overloaded disk refused nothing: reads waited for a second and then went to the store. And a hung disk stopped the reader threads.
`io_submit` sleeps for a free request despite `RWF_NOWAIT`, and four threads with 64 reads each exceed the 128 requests of a loop device.

## Design

Each thread has a `FairQueue` in front of its share of three quarters of `nr_requests`. A longer transfer than one kernel request goes to
the blocking threads, which issue one request at a time, as the writer does.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Dividing the device's queue | Equal static shares: no shared cache line, and no thread wakes another | One counter for all. It would give a lone client more depth on a machine with many threads. |
| A queue that other programs fill | Documented | Submitting from other threads, which costs [1.6 times the CPU](disk-io.md). |
| Concurrent misses of a page | They share a transfer within a thread, so a page costs at most one read per thread | A table for all threads: a lock on every miss, for about ten reads in flight. |
| Buffers | 32 KiB for each transfer in the device, reused newest first | One per request, as before: a backlog then evicted the cache. |
| Suspension | No read has completed on any thread for two checks | One slow read, as before. |

Gone are the disk's queue time and congestion flag, the stall checks of each read, and the peer server's limit on pending bytes, its backlog
time, its tickets and its two limits on unsent bytes. One limit on a connection's replies remains, because it bounds memory.

## The device's depth

A device serves in order, so its own queue is what an overload costs the tenants within their share: 108 requests at 10,000 a second are
11 ms. The depth therefore falls until the oldest request is 2 ms old.

The first version did that whenever reads were queued. In virtual time, a device that took 3 ms per read but served 64 at once then got four,
and 20,000 reads in a second took 13.6 s. The depth now falls only once reads are shed, and the same test stays under 30 ms. A device that
becomes slow in that way *while* reads are shed still gets too little.

## Overload

One follower, the shop workload's reads, after the first seconds of overload. No read reached the store.

| Device | Offered; served reads/s | p99 of answers; of refusals, ms |
| --- | --- | --- |
| A loop device over a slow FUSE process, on a busy machine (two phases) | 24,000; 15,400 to 16,300 | 119 to 220; 501 to 1,149 |
| The same after the fix below (three phases) | 24,000; 15,700 to 16,700 | 8 to 11; 7 to 15 |
| A cgroup's limit of 7,000 operations a second, on an 8-core virtual machine (three phases) | 40,000; 31,000 | 69; 63 |

On the loop device about 11,000 reads a second needed the disk, and it served 3,100 of them, as many as before shedding began.

The tail of the first row was starvation in the fair queue. Its virtual time stood still while only tenants without a previous turn were
served, and 2,000 merchants never ran out of those. The second fetch of a read, which is never refused, waited behind all of them, as did the
replies behind it.

A cgroup grants its operations at the start of each 100 ms, and a request that misses them waits in the kernel. Pacing the reads just below the
measured rate would avoid that. It was rejected on paper: finding out that the limit is gone takes a stall, so the pace would rise slowly, and
refuse reads for seconds after each slow period.

## The limits in version 0.6.0

A reader thread submits its `O_DIRECT` reads in batches through Linux AIO, and reaps them itself. The kernel's page
cache is not used. The pages of one `ROW.MGET`, scan or pipeline are read together. Reads that the kernel cannot start
without blocking, and those over 256 KiB, use threads. So do all reads, with a warning, if the file system has no direct I/O or
`io_setup` fails; a node needs 64 of `fs.aio-max-nr` for each reader thread. While there are reads, each write of 256 KiB is
followed by a pause of the same duration, up to 1 ms. While clients read, a checkpoint's packs are also written evenly over one second, unless other packs
wait for their buffers. Older packs that are copied between members then have one request of up to 128 KiB at a time in each device.

The node keeps its requests below three quarters of the device's `nr_requests`, because Linux blocks a thread that submits
to a full queue. It assumes 128 where the file system names no device, as btrfs does. If another program fills the queue, a standby thread
takes over the blocked reader's work within about 11 ms, and submits the reads of the next 5 s. Further reads wait
in each thread's fair queue, where they hold no buffer. Under [overload](../docs/caching.md#overload), the device gets only as many
as it completes in about 2 ms. Concurrent misses of a page on one thread share a read. A thread's buffers take at most
2 MiB; a read of over 32 KiB counts as its client's memory. Pages over 256 KiB are read and verified on the fetch thread.
