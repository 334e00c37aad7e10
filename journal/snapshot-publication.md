# Publishing snapshots to readers

**Problem.** The state changes about 100 times a second (each segment, each proof of freshness, each adoption), and
readers must neither wait for that nor write shared cache lines.

| Option | Cost per read | Why not |
| --- | --- | --- |
| Reader-writer lock | One contended atomic | A reader can wait for a writer, which is the failure this project exists to remove |
| `std::atomic<std::shared_ptr>` | A lock bit and a shared count | Not lock-free in libstdc++ 12, and reported by TSan |
| A cached `shared_ptr` per loop, renewed on a version change | One load | Renewal takes a lock 100 times a second; an idle loop retains old memory; the last owner frees on a reader thread |
| liburcu | Lowest | Reported by TSan; process-global state gets in the way of the simulator |
| Epoch-based reclamation, about 100 lines | One store to the thread's own line per batch | Chosen |

The choice was made on these properties, not by benchmark. What decided it is that the page cache needs the same
protection, and one mechanism serves both. A read that waits for I/O takes a counted pin, and gives it back through the
reclaimer, so even then a reader thread destroys nothing.

## The two maps

Both are persistent B+trees of 31 slots per node. A node is copied on the first write if it is shared, so a batch of
3,000 handle replacements copies each leaf once. No persistent container is packaged for Debian. A hash trie would be
a little quicker for lookups but cannot list names in order; one template serves names, name hashes and ids instead.

`shared_ptr::use_count()` is a relaxed load, so "I am the only owner" would not order a write after another thread's last
read. The nodes use an intrusive count with an acquire load.

## Misses: run again instead of suspending inside the tree

Tree code is synchronous. It notes missing pages and returns; the caller fetches them and repeats the call. The
alternative, coroutines all the way down, allocates a frame per level on the hit path and fetches the runs of a cold
table one after another. Repeating costs about a microsecond per round, next to a fetch of a millisecond or more. Scans
would be quadratic, so they keep their remaining key range and resume from it, which also gives time slicing.

## Freshness is part of the snapshot

A bound is attached to a snapshot when its position is reached. A read then checks `MAXSTALE` against the very snapshot
that it used, with no second atomic that could be newer than the data.

## Background threads take no lock either

The manual said that only log application competes for the writer lock, but `get_snapshot()` took it to copy a `shared_ptr`,
also on the adoption and checkpoint threads. They run at a lower priority, so one that was preempted there blocked log
application until it ran again. This was found by reading the code; no stall was traced to it, and no gain was measured.

| Option | Why not |
| --- | --- |
| A second mutex around the pointer, or `std::atomic<std::shared_ptr>` | The publisher must take that lock too, which only moves the priority inversion |
| A mutex with priority inheritance | Linux inherits only real-time priorities, not nice values |
| A `Reclaimer::Reader` for each caller | Every calling component needs one, and registering it takes the reclaimer's mutex, which the publisher needs |
| A counter of open sections in the reclaimer (`CountedReadSection`) | Chosen |

The caller increments the counter, loads the pointer, takes a reference and decrements. `collect()` destroys nothing while the
counter is not 0, so a preempted caller delays only that. Reader threads do not touch the counter. Leases moved into the
snapshot, which removed the last other use of the lock.

Two exposures to low-priority threads remain. The adoption thread holds the writer lock for the microseconds of its commit.
After unlocking, a publisher takes the mutexes of the reclaimer, of the publication signal and of the waiters' event loops,
which other threads hold briefly.
