# Expiring rows

## Problem

Carts and sessions could not expire. A read is the exact state at its position on every node, so no follower may consult its clock: replicas of
Kvrocks did, and diverged. A row has to vanish within 100 ms after its time with log nodes, and a second without. Its space has to be reclaimed without a client's
write. The primary's memory may not grow with the number of rows, a takeover may not scan tables, and tables without deadlines should pay nothing.

## When a row vanishes

| Option | Verdict |
| --- | --- |
| The primary logs a deletion at each deadline, and reads ignore deadlines | Rejected. Two million rows with one deadline took 20 s to delete, and an unreadable page would keep its rows alive. |
| Reads filter by the time of the segment | Rejected. A segment gets its time when it is sent, after its conditions were validated. It is also a wall clock reading that can decrease. |
| Reads filter by a log time that records set | Chosen. The sequencer validates and logs with the same value. The operation takes 10 bytes, at most once a millisecond, and only in a database that has deadlines. |

A row expires when the log time is *greater* than its deadline, as in Redis. With equality, rounding to milliseconds would let it vanish up to 1 ms early.

Three cases needed care:

- A failed condition has no record. If it saw a row as expired, its reply named a position at which the row still existed. It now gets a record with only the time.
- A large transaction is validated in slices. A row that an early slice has read could expire before the last one. Validating again might never finish, so the
  log time is held instead. Relative deadlines keep counting from the running clock.
- A prefetched read is kept at a later position if the overlay shows no change of its rows. Expiry changes no row, so the result now has its earliest deadline.

`ROW.TTL` counts from the log time, so it stands still on an idle database. An estimate from the node's clock would count down, but two nodes would then give different
results at one position. Advancing the log every second would cost a segment and a checkpoint per second for as long as any deadline exists. Redis's `TTL` has no position, and asks the primary.

## Finding the expired rows

| Option | Verdict |
| --- | --- |
| A heap in the primary's memory | Rejected. It grows with the rows, and a takeover would have to scan the tables. |
| A hidden table ordered by deadline | Rejected, and not built. It doubles the rows that are written. Imports and restores would have to build it, and it would keep the keys of purged rows and dropped tables. |
| Dropping expired rows in merges | Rejected. The change feed would not see them, and a table without writes is never merged. |
| The earliest deadline in each interior entry and in the catalog | Chosen. It moves with the pages through imports, copies, renames and drops. The primary keeps one bound for each table. |

The weakness of the last is that a leaf keeps its old deadline until a merge rewrites it, so each sweep reads it again. Sweeps therefore share a budget of 8 MiB/s, plus four times the size
of the rows that they delete. A row whose deadline is below the table's bound is known to be deleted, and needs no lookup. While a sweep is unfinished, the next deadline is
unknown, so the log time advances at a fixed interval. A sweep that ends within that interval, and finds that the row was replaced, leaves the log idle.

A step searches and appends its record without suspending. An earlier plan searched a pinned snapshot and validated the keys later, but adoptions discard the memtables that this validation needs.

Interior pages with deadlines are not stored as compact indexes in memory. That would need another column, and was not done.

## The clock

The first plan took the lower of the wall clock and the store's. That is not safe: deadlines that count from a clock that is behind are too early once it is corrected.
The next one stepped only to a time on which both agreed, with a rule for each kind of disagreement. It could still expire rows early; see [the audit](audit-of-expiry-strings-and-feed.md), and
[the design that replaced it](log-clock-range.md).

## Measurements

The machine was busy, with a load average of 50 to 130 on 32 CPUs, so the times are upper bounds. The store had the latency profile `s3`.

From the deadline, counted from the client's request, until a follower's read lacks the row, on an otherwise idle database:

| Log | Rows | Least | Median | Most |
| --- | --- | --- | --- | --- |
| Store | 60 | 57 ms | 182 ms | 388 ms |
| Three log nodes | 100 | 4 ms | 15 ms | 26 ms |

**Two million rows of 112 bytes with one deadline.** A scan that started 0.6 s later returned no row, and took 0.64 s to pass them all. The sweep ended after 20 s, in which the
primary used 6.6 s of CPU time. Five seconds later the table had no page, and the scan took under 1 ms.

**Two million rows with random keys, of which 100 expire each second,** with 64 MiB of memory cache. Deletions lagged by 1 to 5 s. The primary used 0.08 CPUs, against 0.03 before the first deadline.
At first each step had its own segment, and the primary sent 33 PUTs a second. With the steps in bursts it sends 15.

**Reads of a table without deadlines,** in instructions of the reader thread under callgrind. The table has 50,000 cached rows, and requests come in pipelines of 100. Each figure is the median of three rounds.

| Build | `ROW.GET` | `ROW.SCAN` of 100 rows |
| --- | --- | --- |
| Before | 4,194 | 70,013 |
| First version | 4,245 | 74,219 |
| The scan loads each deadline once, and does not compare a single cursor | 4,257 | 71,873 |

The rounds of a get differ by up to 300 instructions, so its 1.5% is within the noise. The scan's 2.7% is not. Over half of it is in `TreeCursor::advance()`: the deadline is a
field of 56 bits that keeps `Row` at its size, and the compiler stores it in three parts. A plain 64-bit field was not tried.

Two attempts to regain the difference in `ReplyWriter::write_string()` were discarded. `push_back()` for the line end cost 24 instructions more per row. One append for short strings brought the scan to 70,257,
but the get to 4,318.

**Throughput of tables without deadlines,** on an idle machine with 32 cores of an AMD EPYC, with the command in [the manual](performance-0.3.0.md#tables-without-expiry). The newer build ran first in the second round.
Both of the follower's CPUs were saturated, and the machine's steal time was 0.01%.

| Build | Thousand gets a second | Thousand scans of 20 rows a second |
| --- | --- | --- |
| a8cbd76d, before expiry | 1,113, 1,154, 1,156 | 197.2, 199.8, 206.9 |
| 7bb9e5ae | 1,101, 1,101, 1,089 | 194.4, 193.3, 192.8 |

The ranges do not overlap, so **the target of no slowdown is missed**, by 4.6% and 3.3% in the medians. The builds also differ in the string commands, the change feed and other changes, so these runs do not show how much of that is due to expiry.
