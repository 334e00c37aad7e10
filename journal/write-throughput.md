# The primary's control thread: rows per second, and the commit's latency

**Problem.** The shop mix reached 86,000 of 150,000 rows/s, and the median commit took four times a round trip plus a sync.

All figures are from 32 virtual CPUs (AMD EPYC), with three log nodes on one virtual device. Every answer was checked.

## Rows per second

**The generator was the first limit.** It sent one write and then polled, so a writer that had fallen behind still paid two system calls per write. It now sends all overdue writes, with one call per connection.
With a busy host, that alone raised the rate from 36,000 to between 100,000 and 114,000. With a quiet host, the unchanged primary then accepted 150,000 rows/s, but its control thread was saturated.

A profile of that thread showed no hot function, but cache misses in a row: the request, which another core has written; the table's name; the memtable's skip list; and the request again when it is freed.

| Change | Share of the control thread, before and after, in profiles at 50,000 to 60,000 rows/s on a busy machine |
| --- | --- |
| Readers pass writes through one queue, and groups of 16 are prefetched and their names looked up together | No clear gain at that rate, where most groups have one write. Under a backlog, the lookup took 4.3% instead of 5.4%. |
| The skip list searches of 16 rows run in lockstep before the insertions, on followers too | 12.3% to 8.2% |
| The message to a log node is allocated once. Appending its checksum had doubled the buffer, and large buffers come from fresh pages. | It was 5.6% under a backlog. Not profiled again. |
| Requests are prefetched before their replies | Not measured alone |

With the first two, a row took 5.7 to 7.6 µs instead of 7.0 to 8.7. With all of them, in one pair of runs of 24 s at 150,000 rows/s:

| | Before | After |
| --- | --- | --- |
| Rows/s in the last 4 s | 145,554 | 149,994 |
| Write median in the last 4 s, ms | 294 | 7.1 |
| Write p99 of the run, ms | 327 | 38 |

That leaves little headroom. A fifth of the thread's time is the kernel's copy of each batch to three log nodes and one follower, and each further follower adds to that. A thread for those sends is the next step.
The roofline of this design is one core, at about 2 µs per row for the copies and 1 µs for validating and applying it, or 300,000 rows/s.

When the busiest merchant's writes stepped up 50-fold, to 60,000 a second beside 10,000 of the others, none was refused in 15 s, and the p99 of both was 4.8 ms.

## The commit

A build with timestamps ran while the host was busy, which tripled all times. Medians at 10,000 writes/s, in µs:

| Stage | Time |
| --- | --- |
| From the reader to the sequencer | 66 to 114, and 8 to 17 if the control thread polls |
| Sending a batch to three members | 70 to 116 |
| A member's write and sync | 430 to 650, against 255 for a single writer |
| From sending a batch to its second acknowledgment | 810 to 1,630 |
| Streaming it to two followers, applying it and replying | 96 to 127 |
| From the reply to the reader | 150 to 300 |

A write waits for half of the batch before it, and then for its own. Two changes followed. The primary's control thread now polls. It streams a batch only after the replies and the next batch, since each follower costs a
system call that wakes a CPU. With a quiet host, three alternating runs gave medians of 0.93, 0.91 and 0.89 ms, against 1.16, 1.01 and 1.04. The two were not measured apart; polling alone had gained 5% [earlier](quorum-log-in-nodes.md).

These gained nothing that stood out from the noise: sending the next batch before applying the committed one; a spacing of 100 or 200 µs between batches instead of 1 ms, which only lengthened the queue at the members;
and a generator that polls. Polling on the members' sync threads gained 10 to 25% with the busy host, but nothing with [a quiet one](log-node-storage.md), and would cost each log node a second CPU.

Sending each batch to two members first would spare a shared device a third of its syncs. It was not built: with two members, the median second's p99 is 4.1 to 4.8 ms instead of 2.8.

**The goal of 1.5 times the roofline is missed.** A round trip plus a sync took 0.23 to 0.26 ms, so the median is 3.8 times that. A client's own round trip, which the roofline omits, uses half of the allowed margin.

## Scattered writes beside Kvrocks, and reads beside them

These are single runs of commit 7bb9e5ae on an idle machine with 32 cores of an AMD EPYC, with `--directory /var/tmp --store-directory /dev/shm`. No answer was wrong.

`bench/run.py scattered-write-rate --data-mib 4096 --memory-mib 2048 --seconds 48 --warmup-seconds 2` offered 50,000 rows a second, with steal time under 0.03%. Kvrocks had the primary's 8 CPUs, and also served the 1,000 reads a second there.
fstore's follower, log nodes and store had other CPUs. The kinds of Kvrocks's failures were not recorded; a failed write counts as 10 s.

| System | Writes a second; in the last third | Failed writes | Write median; p99, ms | Read p99, ms | Bytes per log byte: store; SSD |
| --- | --- | --- | --- | --- | --- |
| fstore | 50,016; 50,061 | 0 | 1.34; 7.67 | 0.90 | 3.4; 2.4 |
| Kvrocks | 34,144; 30,815 | 762,807 | 5,167; 10,011 | 51 | |

`bench/run.py reads-during-writes --seconds 60` had its default size of 15,260 MiB. No request failed.

| Phase | Seconds | Read p99, ms | Writes a second | Write median; p99, ms | Bytes per log byte: store; SSD | Steal time, % |
| --- | --- | --- | --- | --- | --- | --- |
| `before` | 20 | 0.582 | | | | 0.05 |
| `during` | 60 | 1.188 | 50,070 | 1.95; 8.65 | 3.2; 2.3 | 0.30 |
| `after` | 20 | 0.528 | | | | 0.01 |

The bytes are those of the last third. Runs this short do not reach the steady state of merging. An earlier run of 60 s, with 7.5 GiB of data and 2 GiB of memory, had a read p99 of 0.83 ms, and 4.0 and 3.1 bytes per log byte.

## The limits

A run of 240 s had [not sustained](performance-0.5.0.md) 150,000 rows/s of the shop mix: the control thread was saturated, and checkpoints came every 1.3 s. A profile with call graphs at 80,000 rows/s, on a busy machine, divided that thread's time:

| Work | Share |
| --- | --- |
| Sending batches to three log nodes and one follower | 32% |
| Receiving, validating and encoding writes | 31% |
| Replies, two thirds of it for waking the readers | 18% |
| The memtable | 8% |

| Change | Reason |
| --- | --- |
| Sends of 32 KiB or more run on another thread | The kernel copies each batch once for each receiver. Smaller sends stay, so a commit at a lower rate has no further wakeup. So do those with TLS, whose state belongs to one thread. |
| A write's transaction returns with its reply | The allocator took a tenth of the thread, probably for freeing what the readers had allocated |
| The memtable's lockstep searches include the bucket of the table | Waiting for those entries was 28% of that function |
| Flush threads verify the pages of sparse packs, and a pack that follows a full one is allocated once | Decompression, copies and page faults were a third of the checkpoint thread |

They were not measured apart. `bench/run.py write-rate --systems fstore --data-mib 1024 --seconds 12 --warmup-seconds 2 --bench-option write-rate=240000` ran alternately on an idle machine. These are its seconds 6 to 8 and 10 to 12:

| | Before | After |
| --- | --- | --- |
| Thousand rows/s in three runs | 190, 186; 174, 218; 190, 213 | 234, 182; 216, 245; 248, 239 |
| Their mean | 195 | **227** |
| Intervals with failed writes | All six | None |
| Cores: control; send | 0.99 to 1.00 | 0.95 to 0.98; 0.20 to 0.24 |
| Cores of the checkpoint thread | 0.39 to 0.59 | 0.30 to 0.41 |

The last run kept up with the offer, so the gain is at least 16%. Such short runs have no compactions yet, and overstate what is sustained: the unchanged primary ended at about 148,000 after minutes.

**A row takes 4.4 µs of the control thread, and the roofline of 3 µs above no longer applies,** since the send thread does the kernel's copies. By estimate, what remains needs 1.5 µs, so the thread is at about three times its limit.
Its profile is flat: a tenth each for copies in user space and the memtable's cache misses, 8% for the names of tables, and no other function above 4%. By the code, a row is copied at least seven times, three of them into the messages for the log nodes.
More than another fifth would need validation on several threads, divided by table.

### Scattered writes

`bench/run.py scattered-write-rate --systems fstore --data-mib 7630 --merchants 4 --seconds 96 --disk-mib 24000 --bench-option write-rate=100000` ran once on the idle machine, on 32 tables of 250 MB.
**All 100,000 rows/s were accepted,** which is 2.9 times the rate of Kvrocks above, in another run with 4 GiB.

| Seconds | To 16 | To 32 | To 48 | To 64 | To 80 | To 96 |
| --- | --- | --- | --- | --- | --- | --- |
| Write median, ms | 2.8 | 3.0 | 3.5 | 3.4 | 3.4 | 3.5 |
| Backlog, MB | 0 | 0 | 3.2 | 0.2 | 6.2 | 8.7 |
| Store bytes per log byte | 2.6 | 3.3 | 3.9 | 3.6 | 4.2 | 4.0 |
| Cores of compactions; of the checkpoint thread | 0.56; 0.05 | 0.78; 0.17 | 1.14; 0.26 | 0.97; 0.18 | 1.15; 0.30 | 1.08; 0.22 |

There were 0.94 to 1.06 checkpoints a second. The run wrote 70% of the data once, so it had several merges of the smaller tables, but it is too short to call the rate sustained. The limit is above it, and was not found.
Compactions used 1.1 of their four threads, and LZ4 takes nearly half of that.

### Other rows

Single runs at 50,000 scattered rows/s, on a machine with a load of 40 to 70, and with all files in a tmpfs. They show rates and bytes, but no valid latency. No write failed, no answer was wrong, there was no backlog, and
0.93 to 1.0 checkpoints a second.

| Scenario of `bench/run.py` | Seconds | Store bytes per log byte in the last third | Cores of compactions; flushes |
| --- | --- | --- | --- |
| `small-row-write-rate`: 30 bytes, 64 tables of a million rows | 90 | **48 to 50**, of a log of only about 2.5 MB/s | 0.24; 0.47 |
| `incompressible-write-rate --data-mib 7630 --merchants 4` | 120 | 8.8 to 9.4 | 0.32; 0.07 |
| `cas-write-rate --data-mib 7630 --merchants 4 --memory-mib 2048`: a fifth as `ROW.CAS` | 90 | 4.0 | 0.51; 0.15 |
| `large-table-write-rate`: 32 padded tables of 8 GB | 120 | 1.3 | 0.23; 0.09 |

The last run is far from a steady state. Its runs grew by 28 MiB a second, to 3.3 GB, and merges into the bases become urgent only at about 50 GB, after half an hour.
