# What limits a follower at the peak

**Problem.** `bench/run.py peak` failed a fifth of its reads, and writes took seconds. All runs here had 12 GiB behind 1 GiB on an idle 32-core virtual machine with one virtual disk. Each measured 10 s, after 12 to 40 s
of warmup, so the memory cache was still learning. The target is still missed.

## Three separate limits

**The generator.** Its writer thread was at 1.00 cores, and the write latency equalled its send delay. The primary was not the cause. With a faster writer, the median at 50,000 writes/s is 4.5 to 7 ms.
A `ROW.CAS` first reads its row from a follower, so an overloaded follower also fails writes of the benchmark.

**The device.** It ends at 75,000 to 80,000 reads/s. Two null servers need about 130,000 at this rate, and failed nearly every read. Two followers need 95,000 or more. So this machine cannot carry two followers at the peak,
whatever the server does. The same limit explains the first 7 s of every run at half the rate: on a new hot set a read costs up to two device reads, and the backlog reaches 2 s before the node refuses any.

**The CPUs.** One follower with the device to itself answered 72,000 to 83,000 of about 87,000 reads/s. That includes the reads of new connections and of `ROW.CAS`. Its cores in the best run:

| Threads | Cores | Work |
| --- | --- | --- |
| Readers | 3.11 | 38 µs per read, over half of it in the kernel. LZ4 takes a sixteenth, and no other function over 4% outside the kernel. |
| Control | 0.29 | The log and proofs. It takes 0.26 at a tenth of the writes, so its cost is in the wakeups, not in the rows. |
| Adoption | 0.19 | Rebuilding the runs of most of the 16,000 tables for each checkpoint. It waits another 0.73 s per second for a CPU. |
| Warm | 0.13 | Fills of 60 MB/s, fetching runs whose inputs were evicted, freeing memory |
| Fetch | 0.09 | Compressing and inserting what readers admit |
| Store client, disk writer | 0.07 | |

Accepts and logins were not separated from the readers' other work; none of their functions is near the top of the profile. A [later attempt](busy-readers.md) counted them. A p99 of 2 ms needs well under 85% utilization, so a follower would have to be
about a quarter cheaper. No part offers that.

## Why later runs were worse

The runs reuse one database, and scattered writes leave runs in every table. In six consecutive runs at 40,000 reads/s per follower and 20,000 writes/s, device reads per read rose from 0.575 to 0.66,
and the device's load from 48,000 to 56,000 of its 75,000 reads/s. The p99 followed steal time rather than that order, so this explains only the shrinking reserve. The routed run with a p99 of 283 ms was not reproduced.

## Device reads

`device_reads --peak --cache-mib 104 --aging-seconds 60 --seconds 120 --report-seconds 40` gives 0.595 per read. Without writes the same cache reaches 0.44 after that time and 0.40 after 300 s, and a cache that
knew each row's probability would reach about 0.41. So the policy is not at fault. Runs take 36 of the 104 MiB, and double the device reads of scans.

| Change | Device reads per read |
| --- | --- |
| A get's leaf is admitted at its eighth miss; and a scan's at its third | 0.596; 0.593 |
| Rows have twice the window for their second miss | 0.594 |
| Rows are also taken from compressed leaves; from all cached leaves | 0.605; 0.610 |
| Leaves have a third of their period | 0.597 |
| The cold leaves of new runs start on probation; are not cached | 0.608; 0.621 |
| The last leaves of a merge are protected | 0.595 |
| Every rebuilt page is compressed at once | 0.568, for 0.5 µs more per read on the adoption thread |

None was kept. I had expected much from dropping the cold leaves of runs: it saves 1.8 µs of adoption per read, but appended rows and scans then miss more than older rows gain. The last line moves
work to the thread that is already starved. I concluded that a layout with fewer bytes in runs would help, or a range filter for them.
That was wrong too: see [warming from packs](warming-from-packs.md).

## Other attempts

One run each at 40,000 reads/s per follower, where comparable runs had a p99 of 2.2 to 2.9 ms:

| Change | p99, ms |
| --- | --- |
| Fills write 64 KiB at a time instead of 256 | 2.5, and the writer takes 0.04 cores |
| Connections are stolen after 1 ms instead of 0.25; there are 4,400 steals a second | 2.9, with the same CPU time |
| [Faster proofs](parallel-proofs.md) | 2.1 and 2.3 |

A load step and the faults of `peak-faults` were run through the router at reduced rates, but the host took 27 to 41% of the CPU time during them, so they show nothing.
