# Isolating writes

**Problem.** The write path knew no tenant. After one put of 58 MiB of scattered keys, no write to that table succeeded for 18 s.
A few such puts filled the overlay, and then every tenant's writes waited for a checkpoint. A transaction of a million rows
kept the control thread of every node busy for seconds, so other writes waited and `MAXSTALE 1000` reads were refused.

A write uses four resources, and only one of them is a queue.

| Resource | Freed by | Mechanism |
| --- | --- | --- |
| The log: 32 MiB of uncommitted records, with 256 bytes added per row and 4 KiB per schema change | A commit, after one PUT | The [fair queue](admission.md). One write counts as at most half. |
| The overlay | A checkpoint, after a second or more | `OverlayShares` |
| A table's merge backlog | Merges, after up to minutes | `WriteCredits`, now with a reserve |
| The control thread | | Slices of a few milliseconds |

## The overlay

| Option | Verdict |
| --- | --- |
| The fair queue here too | The small write is first in line, but still waits for a checkpoint, and for any stall of it |
| A fixed share for each tenant | A bulk load alone gets a fraction of the memory, or a few tenants fill it |
| Dynamic thresholds, nested: a tenant holds at most four times the free bytes, and a client four times what its tenant may still take | Built first, and wrong. Once a tenant is at its threshold, any write of another tenant lowers the free bytes and puts it *over*, which closes it to its own small writes. The new test found that. |
| **One threshold on a geometric mean: client¹ᐟ⁴ × tenant³ᐟ⁴ ≤ 3 × free** | Chosen. The allowance of a new client shrinks as its tenant grows, but is never negative. |

A write may be larger than its share, or than the limit. Only the share is charged, so its excess closes the overlay only to other
such writes. The sequencer counts its own estimates, and no longer compares them with the memtables' real size.

## A table without credit

Giving every table a credit from the start would slow a burst sooner, but also a sequential load, which merges at no cost.
A table without credit instead has a reserve of 256 KiB per checkpoint, shared with the other such tables, and a client takes at
most as much as it leaves. If merges stop altogether, the backlog grows by that much a second, in the store.

This was also the [audit's missed recovery limit](promise-audit.md): its probe is a small write to the flooded table. The long run
with seed 92 now passes, with a longest recovery of 3.7 s.

## Large transactions

Slices alone do not help: every later record is visible only after the large one, however it is applied. Most of that time was a
million insertions at random points of a skip list. So the primary sorts the record *before* it has a position, while other
writes pass it, and the memtable continues each insertion from the previous one. Operations name tables by id, so the order of
rows has no meaning, and no stored format changes. The sorted record also replaces a million entries in the index of uncommitted rows.

Validating in slices needs a rule for the writes in between. Imports had an optimistic one, which corrected their record for each
name that had changed. That does not extend to conditions and renames. Now each slice locks the names that it has used, and other
schema changes are repeated on its copy of the schema. Two mistakes on the way: a table that is renamed and then read must be locked
under its old name too, and the leases must be copied like the names. The simulation found the second, as the commit of an aborted import.

What remains is the PUT of the record itself, 0.7 s for 64 MiB on profile `s3`, behind which later segments wait. Uploading it beside
the log would need a new stored format. A follower also needs some microseconds for each schema change, so a record of a million
*tables* still delays later ones by seconds.

## Results

`bench/measure_write_isolation.py --duration 6` on an idle 32-core AMD EPYC, with profile `s3` and 1 GiB of memory. Three scenarios ran at a
time. Each figure is the range, over three alternating runs, of the slowest write of a run, in seconds.

| Flood | Another tenant's small write: 0.2.0; now | Its write of 512 KiB | A small write to the flooded table |
| --- | --- | --- | --- |
| One put of a million rows, 36 MB | 2.5-3.0; 0.7-0.9 | 2.9-3.1; 1.8-1.9 | 2.5-2.9; 0.7-0.9 |
| Four puts of 58 MiB, uploads stalled for 4 s | 6.0-6.1; 0.8-0.9 | 6.0-6.1; 2.3-3.2 | Timeout; 0.9 |
| Values of 16 MiB | 0.6-0.8; 0.4-0.5 | 0.8-7.3; **6.6-6.8** | Refused or 7.7; 0.6-0.8 |
| Scattered rows | 0.4-0.6; 0.3-0.4 | 0.5-0.6; 0.3-0.4 | Refused; 0.3-0.4 |
| Schema changes | 0.2-0.3; 0.2-0.3 | 0.2-0.3; 0.2-0.4 | 0.2-0.3; 0.2-0.3 |

During the million rows, 33 to 43 reads with `MAXSTALE 1000 WAIT 0` were refused before, and none now. The write of 512 KiB waits for client
memory that the flood's waiting writes hold. The account cannot tell tenants apart, since it reserves before a request is parsed; [shares by tenant](client-memory.md#shares-by-tenant) later
cut the 6.8 s to 0.4-0.6 s on a machine with 8 CPUs, where the million rows delay writes of either size by 1.0-1.4 s. A flood of
schema changes now gets 60,000 a second instead of 170,000, which is their cost in the log's capacity.

The same runs showed a mistake: with a pause of 50 µs between slices, other writes waited 0.3 to 0.6 s for an import of 100,000
tables instead of 0.1 to 0.2 s. Slices now only yield. With 200,000 tables on a busy machine, one run each, the waits were 0.35 and 0.45 s
in 0.2.0, 0.64 and 1.14 s with the pause, and 0.29 and 0.36 s now.

## What was removed

The limits of 256 MiB of waiting writes, 16 MiB of unsent and 64 MiB of uncommitted segments; sequencing in batches of 1 MiB; polling
for capacity; the two separate early refusals, for a full overlay and for throttled tables, which are now one rule for each tenant;
and the heartbeat that announced a long silence.

## A table of 4 GB

The script's table has about 2.3 GB, and its bursts fall into the first million rows. With `data_size` at 28 GiB it has 7.4 million rows, or 4.1 GB. With keys
scattered over 7 million of them, the slowest small write to that table took 0.76 s in `burst` and 0.97 s in `stalled-bursts`, and none failed (one run each,
on a machine that also ran tests). One of the four stalled puts was itself refused.
