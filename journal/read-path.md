# The cost of a read

## Roofline

An unpipelined read costs one `epoll_wait`, one `recv` and one `send`. On loopback the `send` also runs the receiver's
TCP stack and wakes it, which on these virtual machines is an inter-processor interrupt through the hypervisor. A null
server pays all of that, so it is the limit. In a profile of a saturated follower, system calls take 67% of a reader
thread, `send` alone 45%, the lookup 16%, scans 8% and parsing under 1%.

What remains is memory latency. A pointer chase over 1 GiB of transparent huge pages takes 270 ns per load on these
machines, and 13 ns when 16 chains overlap. Spreading 65,536 lines over 1 GiB instead of 4 MiB doubles the latency, so
the TLB seems to cover only 4 KiB per entry: the host's pages count, not the guest's.

| Cost of one get on a saturated core | Unpipelined | Pipeline 16 |
| --- | --- | --- |
| System calls and TCP: the null server's total | 14 µs | 1.05 µs |
| About 35 dependent loads, one after the other, if all missed | 9 µs | 9 µs |
| About 30 lines, perfectly overlapped | 0.4 µs | 0.4 µs |
| Allowed for all but the kernel by the targets (85% of the null server; 6× Valkey) | 2.5 µs | 0.4 µs |

So the unpipelined target needs overlap between connections, and the pipelined one leaves no time for instructions.

## Lockstep lookups

The figures in this table are the reader thread's user time per read, from single runs on a machine that was also
compiling. System time, which none of the changes affects, is given as a control.

| Change | Shop mix, user / system µs | Pipeline 16, user / system µs | Kept |
| --- | --- | --- | --- |
| Before | 16.9 / 21.3 and 15.2 / 22.4 | 6.1 / 2.5 and 5.9 / 2.3 | |
| Lookups in lockstep, with prefetches | 12.4 / 23.8 | 3.1 / 1.9 | Yes |
| The same, later (control for the next row) | 10.0 / 22.6 | 2.6 / 2.1 | |
| Prefetching only the filter word of a run's root | 11.4 / 18.9 and 9.5 / 17.4 | 2.7 / 2.0 and 1.9 / 1.4 | No |

**Lockstep.** All trees of up to 16 rows descend together: one loop prefetches every slot, the next every page start,
the next searches. A single get gains because its runs and base overlap. `ROW.MGET` uses the results directly. At
first, pipelined gets were looked up once as a batch and again when each executed. On an idle machine that served only
1.16 times the gets of the baseline.

**Filter word only.** After lockstep, a third of the lookup's time was in the prefetch loop itself, so the guess was
that too many lines were requested. Requesting two lines instead of thirteen for a run's root changed nothing that could
be told from noise, relative to the control. The likely limit is page walks, one per page however few lines are read.
Reverted then, and part of a later change.

**Not tried.** A direct-indexed trie for the two maps would save at most the 11%
that they take, and would exceed 512 bytes per idle table unless its nodes were compressed. A row cache would be
invalidated every second on exactly the hot tables.

## Batches, the table cache and fewer lines

Each row adds one change to the previous one. The rates are from one run of `bench/peers/run.sh --data-size-mib 1024
--throughput-seconds 2` with all builds, on an idle 32-core machine: the median and range of three rounds, in thousand
gets/s. Those ranges hide a gain of under 10%, so the last column has a second method: two or three followers share one
CPU under one generator, and `perf` attributes the user time, so that both see the same noise.

| Change | Unpipelined, 4 cores | Pipeline 16, 4 cores | Pipeline 16, 1 core | User time per get, against the previous row |
| --- | --- | --- | --- | --- |
| Before | 194 (189–199) | 1,062 (931–1,120) | 241 (213–278) | |
| Gets use their batch's result | 219 (202–220) | 1,448 (1,420–1,764) | 320 (294–389) | 0.62 pipelined, 0.90 not (one pair of separate runs) |
| Table cache | 216 (205–230) | 1,524 (1,503–1,930) | 314 (299–357) | 0.94, 0.91, 0.91 |
| Fewer prefetched lines | 221 (214–233) | 1,572 (1,380–1,891) | 303 (222–356) | 0.99, 0.93, 0.97; then 0.96, 1.00, 0.91 for the tight loop |
| Memtable shortcuts | 231 (186–233) | 1,794 (1,496–1,799) | 321 (306–346) | 1.12, 0.93: not distinguishable |
| Batches across connections | 243 (217–243) | 1,773 (1,530–1,795) | 313 (304–321) | 0.56, 0.56 unpipelined; 0.58, 0.57 for the shop mix |
| Prefetching the connection | 228 (223–236) | 1,725 (1,672–1,993) | 364 (317–393) | 3.2 to 2.1–2.9 µs unpipelined (separate runs) |
| Rejected: copies of run filters | 242 (213–258) | 1,784 (1,703–1,879) | 357 (317–379) | 1.03, 1.04, 0.98, 1.03, 1.04 |
| Null server | 279 (261–312) | 3,856 (3,827–3,931) | 612 (569–728) | |
| Valkey | 211 (179–216) | 463 (415–489) | 254 (225–254) | |

The first row of changes also includes the authentication and metrics code that arrived meanwhile.

**Using the batch's result.** A get still passes every check of the session, in order. Only its lookup is replaced, and
only if the snapshot is the same object. The row is identified by the address of the request's key, and a batch lives on
the stack inside the lifetime of those bytes. A separate executor for runs of gets would have saved the second parse,
1.4% of the time, and duplicated the ordering, freshness and permission checks.

**Table cache.** A name costs two persistent maps, a name entry, a handle and its vector of runs. The first design kept
entries across adoptions and checked each against the checkpoint id. Emptying the cache at every adoption is simpler to
prove, because the memtables of a snapshot with the same checkpoint always hold every later schema change. It also lets
entries of any size be packed densely in order of first use. The price is one slow lookup per table, thread and second.

**Fewer lines.** A run's interior root costs its header and one filter word, and a value is prefetched two requests
ahead of its copy. A fifth of the user time was then on the single instruction that prefetches a page's header, and the
guess was that the loop around it kept too few in the reorder buffer. A loop of nothing but prefetches gained about 4% and
the samples stayed on it, so the limit is probably the number of concurrent page walks.

**Memtable shortcuts.** A table of 8,192 node pointers, where the last write wins, precedes the skip lists. A complete
hash index would have to grow under the writer lock.

**Batches across connections.** A loop receives from up to 16 connections of one poll, looks up their gets together, and
then executes and answers each. With one ready connection nothing changes.

**Rejected: copies of run filters.** The table cache copied each run's filter or tags at a table's fourth hit, so that
most gets touched neither the run's cache slot nor its page. The estimate was 15% of the user time; the result was
nothing. The stalls that remained were on base roots and leaves, so the runs of busy tables were probably cached anyway.

**Rejected: `-O3` with ThinLTO.** User time was 0.93, 0.90, 0.87, 1.01 and 1.00 of `-O2`, about 3% of the total. The
adoption experiments wrap functions at link time, which inlining across files would bypass.

**Not built: swizzled root pointers.** They would save the cache slots of roots, about 7% of the user time. A pointer
that outlives its `ReadSection` needs either a reference count, which readers must not write, or a global eviction
counter, which changes constantly once the data exceeds the memory.

[io-uring.md](io-uring.md) has the experiments on system calls.

**Latency.** One follower with two threads served the shop workload on 512 MiB, in four alternating runs of 15 s on a
busy machine. With only the first change, p50 was 0.092, 0.099, 0.084 and 0.098 ms and p99 0.44, 1.8, 0.53 and 0.76. With
all of them, p50 was 0.088, 0.083, 0.086 and 0.090 ms and p99 0.51, 2.7, 0.46 and 0.51.

## Huge pages

Three followers shared one CPU at pipeline 16, with 1 GiB of rows and 10,000 writes/s, for eight rounds of 4 s.

| jemalloc options | CPU time per get, against the last row | RSS after a minute | Of that in huge pages |
| --- | --- | --- | --- |
| `thp:never` | 1.18 to 1.26 | 1,784 MiB | 1% |
| `thp:always` | 1.02 to 1.10 | 1,866 MiB | 53% and falling |
| `thp:always,dirty_decay_ms:-1` | 1 | 2,065 MiB | 97% |

Returning free memory to the kernel splits huge pages, so the second setting decays towards the first. The tables above
were measured with the second.

## Scans past deletions

A reverse step in a memtable searched the skip list from its head. With a backward link, a reverse scan past 100,000
deletions that no checkpoint has merged went from 29.6 to 2.9 ms. Comparing each pair of keys once in the merge, and
dropping ended cursors, changed the forward scan from 3.1 to 2.4 ms, and one past 6,000 deletions in a run from 0.17 to
0.31 ms: single runs on a busy machine, so noise. A deletion costs about 25 ns, and cannot be skipped without comparing
it with the older layers.

## One merchant's burst

A loop serves its ready connections in turn, so at saturation every read waits for a round that the bursting merchant's
connections make long. The loop now measures each connection's bytes per 16 MiB of its work, and moves those above twice
the mean into a nested epoll set, from which it takes one event per four others. Slices of long requests yield to
`epoll_wait` after 100 µs in total, instead of after one slice each.

Keeping heavy connections in the main set and queueing them in user space was rejected on paper: level-triggered epoll
would report them again on every call. The mechanism cannot separate merchants that share connections.

On an idle machine, in three alternating runs, the other merchants' p50 / p99 during the burst went from 0.78 / 4.3,
0.22 / 3.0 and 0.59 / 2.8 ms to 0.067 / 2.2, 0.048 / 0.29 and 0.055 / 0.77 ms. The bursting merchant pays: its p99 rose
from 1.9 to 3.9 ms to 1.6 to 13 ms. The older build also lacked the lockstep lookups, so this is not the gain of the
deferral alone. The others' p99.9 did not improve consistently (5 to 13 ms before, 4 to 34 ms after).

## Headroom

A pipelined get on 4 cores takes 2.1 µs. The kernel has 55% of it, a third of that in waking the client. The tree
descents take 18%, parsing 3%, the memtables 2%, the table cache 2%, and no other function more than 2%. Even with no
user time at all, one core would serve only 2.4 times Valkey's pipelined rate.

The page cache's hash table is sized for pages of 1 KiB, so with 8 KiB pages nearly every slot that a get reads is on a
memory page of its own. Reading slots takes about a tenth of the user time, which a table that grows with the page count
would reduce.

## Commands that had looked slower

`bench/time_commands.py --case-duration 0.1 --latency-profile none` on a busy machine, three alternating runs of the tag
`baseline` and of `5b12f2c`, in µs. Only `INFO` is slower. It now passes through the monitor thread and has more fields.

| | `baseline` | `5b12f2c` |
| --- | --- | --- |
| `INFO` | 138, 138, 142 | 233, 226, 217 |
| `TABLE.LIST`, 16,000 names | 1,058, 581, 1,206 | 1,104, 1,004, 949 |
| `ROW.GET`, 1 MiB | 523, 435, 490 | 401, 405, 366 |
| Connect, then `ROW.GET AFTER` | 239, 229, 276 | 254, 244, 241 |
