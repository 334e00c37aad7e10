# The cost of a read

## Roofline

An unpipelined read costs one `epoll_wait`, one `recv` and one `send`. On loopback the `send` also runs the receiver's
TCP stack and wakes it, which on these virtual machines is an inter-processor interrupt through the hypervisor. A null
server pays all of that, so it is the limit. In a profile of a saturated follower, system calls take 67% of a reader
thread, `send` alone 45%, the lookup 16%, scans 8% and parsing under 1%.

What remains is memory latency. A get walks two persistent maps of three levels, two memtable filters, up to four runs
and a base of two or three levels. Each page costs a cache slot, its header and tags, and an entry. Done one after the
other that is about 35 dependent loads, and the 2 GiB of pages fit no CPU cache and no TLB.

## Changes, each by itself

The figures in this table are the reader thread's user time per read, from single runs on a machine that was also
compiling. System time, which none of the changes affects, is given as a control.

| Change | Shop mix, user / system µs | Pipeline 16, user / system µs | Kept |
| --- | --- | --- | --- |
| Before | 16.9 / 21.3 and 15.2 / 22.4 | 6.1 / 2.5 and 5.9 / 2.3 | |
| Lookups in lockstep, with prefetches | 12.4 / 23.8 | 3.1 / 1.9 | Yes |
| The same, later (control for the next row) | 10.0 / 22.6 | 2.6 / 2.1 | |
| Prefetching only the filter word of a run's root | 11.4 / 18.9 and 9.5 / 17.4 | 2.7 / 2.0 and 1.9 / 1.4 | No |

**Lockstep.** All trees of up to 16 rows descend together: one loop prefetches every slot, the next every page start,
the next searches. A single get gains because its runs and base overlap. `ROW.MGET` uses the results directly. Pipelined
gets are looked up once as a batch and then executed one by one from the CPU cache; the second pass costs some
instructions, but the session's ordering and freshness checks stay untouched.

**Filter word only.** After lockstep, a third of the lookup's time was in the prefetch loop itself, so the guess was
that too many lines were requested. Requesting two lines instead of thirteen for a run's root changed nothing that could
be told from noise, relative to the control. The likely limit is page walks, one per page however few lines are read.
Reverted.

**Not tried.** A summary of each run's keys inside the handle would skip those page walks, but only for runs of up to
some tens of rows, and the hot tables have larger ones. A direct-indexed trie for the two maps would save at most the 11%
that they take, and would exceed 512 bytes per idle table unless its nodes were compressed. A row cache would be
invalidated every second on exactly the hot tables.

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

Pipelined gets cost about 3.8 µs of core time against the null server's 1.1 (`peers.md`), so all four throughput
targets are missed. On the idle machine the lockstep build served only 1.16 times the gets of the baseline at pipeline 16
on 4 cores, far less than the factor of two measured above under memory contention. Next to try: use the batch's results
instead of looking each pipelined get up twice, and touch fewer distinct pages per get.
