# Slowing writes that outrun their merges

**Problem.** A table with a merge backlog gets a [credit](write-isolation.md#a-table-without-credit) at each checkpoint. Nobody had looked at the seconds in which that begins to matter.

The runs are `bench/run.py overload --phases scattered-writes --data-mib 3072 --merchants 500 --memory-mib 512 --log-nodes 3 --primary-option memory-cache=512MiB`. One tenant offers 50,000 scattered rows/s to 32 tables,
which is more than a primary with so little memory can merge. The other tenants write 2,000 rows/s.

The flood was served in full for 30 s. Then it got 2, 36, 60, 37, 37, 27, 42, 49, 25 and 20 thousand rows in consecutive seconds, and **the other tenants' write p99 was 835 ms.** There were four causes.

| Cause | Change |
| --- | --- |
| A credit came in one piece. Writes ran at full speed, and then stopped until the next checkpoint. | It is released in 20 steps. |
| A small table could use all its remaining allowance in one second, and then got none. Each connection writes to all tables in order, so one such table stopped the whole tenant. | A credit is at least half of the previous one's use. The backlog can thus exceed its limit by one more share. |
| Small tables waited for a compaction behind large ones, which were far from their limits. | The table with the most runs for its size goes first. |
| At the end of a wait, each connection's task worked off its whole queue without yielding: up to 100,000 writes, or half a second of the control thread. | One connection at a time gets a turn of 32 writes, and the event loop runs between turns. |

With all four, the flood got 45, 47, 55, 47, 33, 49, 49, 47, 19, 28, 40 and 37 thousand rows in the first seconds of its throttling, and then settled at about 42,000. The others' p99 was 197 ms, and none of their writes failed.
These are single runs on a machine with a load of 60 to 120, where that p99 was 10 to 30 ms before the throttling. The changes were not measured apart.

On an idle machine with a primary on 8 CPUs, the same flood was not throttled within 50 s. It got 49,975 rows/s with a p99 of 3.3 ms, and the others' p99 was 5.3 ms. So the throttling itself has no figure from an idle machine.

## Rejected

- **A credit of a quarter of the remaining allowance** would approach the limit exponentially, without any state. But it would also limit a bulk load into an empty table to 16 MiB a second instead of 64.
- **A yield after every few writes, without turns.** With 64 connections the backlog would get 25 times the share of new writes in each iteration of the loop.
- **A floor of half of the previous credit**, used or not. Any positive credit admits a write of any size, so a client could send 64 MiB in each of the 20 checkpoints that the floor needs to reach 0. The excess of a write is deducted instead.

A client that does not slow down still gets `UNAVAILABLE` for its excess, once 1,024 of its tenant's writes wait.

## The allowance in version 0.6.0

A table's *backlog* is its unmerged rows beyond a quarter of its size. Tenants share the merges and 256 MiB of backlog fairly, or the overlay limit if that is less. A table gets at most a quarter, and at least 1 MiB. A table accepts that share per checkpoint at first. The allowance falls to 0 as the backlog grows to the share plus an eighth of the table, or as the table goes from 20 to 40 runs. Backlog from a takeover or a store outage does not count, up to half of the table plus twice the overlay limit. These tables together also accept 256 KiB of small writes per checkpoint, of which one connection gets half.
