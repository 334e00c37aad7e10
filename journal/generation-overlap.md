# Replacing a log node without a pause

**Problem.** A switch of generations paused the writes until the store had every batch and the root was updated: two PUTs, 100 to 200 ms. Meanwhile the primary proved its term by reading the root, which takes
20 to 30 ms, so that second's read p99 was 18 to 32 ms. Every failure of one log node causes two switches, one to drop it and one to admit it again.

## Options

| Option | Why, or why not |
| --- | --- |
| Keep the pause, and prove the term with the members of both generations | It fixes only the reads. |
| Never drop a failed member | After a power loss, a takeover needs a reply from every member that the root names. |
| Copy the unstored batches to the new generation, so that the switch is one PUT | It still needs a rule for the writes during that PUT, and the archiver would have to keep every batch. |
| Send each batch to both generations at once, and commit when both have it | Built first, and the model passed. But a batch could then be on two members of the generation that the root names, and still be dropped. That breaks the one definition of "committed" that the simulation's auditor and the tools use. |
| **Send each batch to the new generation, and to the old one once two new members have it** | Chosen. "Committed" still means "on two members of the root's generation". A write takes two syncs in a row during the overlap. Members that are in both generations would sync one after the other anyway. |

The primary ends the open segment, stores all earlier slots, and updates the root, as before. It needs none of the old members for that, so the same code serves a generation that has lost its quorum. Opening a
generation and closing it still pause the writes, since they are about to take, or just took, a PUT each.

## What followed from it

- **No cut during an overlap.** A checkpoint's cursor names a batch of one generation. With the old one's cursor, the new members would keep rows that a purge waits for. The cut is delayed by about 150 ms instead.
- **A proof asks both generations.** A successor seals only the one that the root names, and the primary does not know which that is.
- **A member can be removed from the configuration meanwhile.** The update then used to close the generation instead, which would now lose the overlap's writes. The primary falls back to a switch with a pause.
- **`fstore repair` with a lost root** took the newest generation that has batches. During an overlap, that one lacks the writes before it. Repair now reads its first batch, and takes the old generation unless the store reaches that slot.

The model has five more rules. Removing `overlap_uploads_base` first gave no counterexample, because the model's candidate got a generation's base from the root instead of the store. An assertion now requires that the store has it.

## Result

`bench/run.py log-faults --seconds 5` on 32 virtual CPUs, one run each, with 10,000 writes/s. No request failed. In ms:

| | No fault | Paused | Killed | Restarted | Replaced |
| --- | --- | --- | --- | --- | --- |
| Slowest write, with the pause | 14 | 163 | 132 | 17 | |
| Slowest write, with the overlap | 7.6 | 10 | 10 | 10 | 12 |
| Worst second's read p99, with the pause | 1.5 | 30 | 29 | 1.0 | |
| Worst second's read p99, with the overlap | 0.73 | 0.71 | 0.70 | 0.77 | 0.77 |
| Write p99 with the overlap: median second; worst second | 2.8; 3.4 | 4.1; 5.1 | 4.8; 6.7 | 3.9; 5.2 | 4.4; 5.4 |

The run with the overlap also had the [polling control thread](write-throughput.md). The remaining rise of the write p99 lasts as long as the fault, because a commit then waits for the slower of two members.
