# Review of changed checks, the read path and the history

It covers the commits from 8bbf9fc to 142eb1a, and was done without a part in them.

## Three loosened checks

| Check | Loosening | Measurement | Verdict |
| --- | --- | --- | --- |
| Garbage in the simulation | It exempted the root's list of held packs | The root names that one object | Right |
| | With a history, idle cuts exempted everything but packs | With a history and every deletion of the log refused, it found no garbage | Too weak. It now exempts only what the history has needed within two retention periods, and `StoreAuditorTest` has that case. 29,498 seeds pass. |
| Adoption beside a slow member | From 2 to 3.5 s | The table below | Too weak: it hid a defect. All faults have 2 s again. |
| A flood in `session_overload_test` | From 100 to 250 ms | Refusals take up to 94 ms, and served reads 104 ms | Too weak. Refusals have 100 ms again, and served reads 110 ms. |

The longest adoption beyond twice its usual time, in those seeds:

| Fault | Runs | Seconds |
| --- | --- | --- |
| Hung disk | 917 | 0.75 |
| Pause | 374 | 1.0 |
| Slow disk | 941 | 1.15 |
| Slow link or uplink | 702 | 1.45 |
| Slow processor | 393 | 3.35 in seed 10518, the only run above 2 s |

With a mutation that never regards a peer as slow, 6 of 232 runs exceed 3.5 s, and 8 exceed 2 s.

## What the allowance had hidden

I first kept 3.5 s for a slow processor. Of 100,000 seeds, three then exceeded 2 s with a slow link: 16827, 68772 and 69490.
Neither never blaming the store for several slow peers nor calling a member slow after one late download changed their delays.

A trace of the waits showed the cause. The slow member had restarted from a checkpoint, so it requested that checkpoint's packs as backfills.
A healthy owner's urgent request then waited behind that grant, whose timeout was 5 s. The other nodes blamed the healthy owner, and waited
for the slow one instead. A download now has the timeout of 0.5 s as soon as any urgent request waits for it.
The three seeds and 10518 pass with 2 s for every fault, as do about 9,900 others.

A healthy owner can still be blamed for a downloader's delay, because 0.7 s is little more than one reassignment takes.

## Other changed tests

| Change | Verdict |
| --- | --- |
| Overload begins after 2 s instead of 0.4 s, and floods share by weight | Follows the documented rules |
| Pages are admitted at their second miss, and at once by a cache that is not full | Follows the new admission |
| Stored format 3, two calls of a poller per iteration, the router's slow start, more public `INFO` fields | As strict as before |
| The router's affinity test reads for 6 s instead of 1 s | Reaching each table's second follower takes more reads at a preference of 32 to 1. Another test bounds the imbalance within 1 s. |
| The router's balancing tests first wait 10 s | It hides nothing: without the wait, only the test of the slow start itself fails |
| The flood test's queue stays below 250 reads | It holds 136 to 193 for 1,000 steps, so any steady growth fails it |
| A 0.1.0 node may stop at a segment of version 2 instead of the root | It must still exit with status 1 and name the cause |
| The progress test fills the memory queue in another way | Same limits, and it now asserts that the queue is full |
| The large zone loses 40 of 80 members instead of 8 | A harder fault with the same deadlines |
| The harness creates databases without a history | It keeps the log's collection active in fault tests. The benchmarks inherit it, which the docs did not say. |

## Code

Reading found no wrong answer, loss of data, race or use after free in continued reads, kept prefetch results, migration with a backlog,
the entry heap, the hot page file, pending segments, or the collector's rules for the history. These depend on facts that are stated elsewhere:

- `resume_row_lookup()` is right only because `find_table_rows()` notes the missing pages newest tree first.
- `is_result_unchanged()` compares only the old name of a rename. The read's tables existed, so any replacement first drops or renames them.
- A timer of `Signal` holds a raw pointer, so an executor must never run a cancelled timer.

A session whose input is paused for a disk read checks that only after its next turn. If the read falls back to the store, the pause lasts
until that read ends. Later requests would have waited for it anyway, but they are not prefetched meanwhile.

All 70 mutations of `scripts/mutation_test.py` apply.
