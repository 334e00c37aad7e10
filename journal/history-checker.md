# Checking every answer

## Problem

The benchmark must compare 320,000 answers a second (about a million rows) with the exact state at each answer's
position, while nodes fail. Three things make that hard:

1. A follower often shows a write before the writer has received its position.
2. A lost primary leaves a thousand or more writes with unknown outcomes, and they hit the most popular rows.
3. The data set is 2 GiB, and a run can last an hour.

## Model

Tables and keys are numbers, and a value is a 32-bit hash. Each row is a list of (position, hash). A create, drop or
truncate is a version of every row of its table, so writes can be inserted in any order. A process with the model of
the shop data set (3.9 million rows) has 161 MB resident.

Considered and not built:

- **Values computed from the write id.** The checker would depend on the generator, and `--skip-load` could not adopt
  rows of an earlier run. Hashing what was sent has neither problem.
- **One digest per answer.** It makes histories smaller, but a violation could not name its row, and a scan over n
  indeterminate rows would have 2^n possible digests.
- **One row map per table incarnation.** With unordered acknowledgements or an indeterminate create, the incarnation
  of a row is unknown when it is inserted.

An answer waits until every write recorded before it has a result. The writer records a write before it sends it, and
all events pass through one queue, so this needs no clock.

## Indeterminate writes

- **A marker row in each write** (not built) tells whether the write committed, but not at which position, and the
  position is what a check needs. It would also turn every write of the workload into a two-row transaction.
- **Skipping the affected rows** (not built) would exempt the hottest rows right after a failover, where bugs are likeliest.
- **Commit ranges** (chosen). Each indeterminate write has a range of possible positions that all its rows share. An
  answer must be explained by the committed version or by one of these writes; if only one explanation exists, the
  ranges narrow to agree with it. This catches a partial write, a write that appears and disappears, and two writes seen
  in both orders. It is not complete: a disjunction such as "below the committed version, or above this read" is
  dropped, not remembered.

Soundness is tested against an independent reference database with delayed results, lagging reads and up to 60%
indeterminate writes, which may execute after their timeout. 30,000 seeds gave no false violation; 300 run in the test
suite. The first generator chose operations uniformly, so tables seldom existed and one seed had no non-empty scan to
mutate. The mutation test noticed, and the generator now favors creating missing tables.

## Speed

Wrong guess: 200 to 300 ns per get, so one thread would do for everything. Measured on a shared 32-core AMD EPYC virtual
machine, Zipf gets over the full data set, three runs each:

| Checker threads | ns per get |
| --- | --- |
| 1 | 1,440 to 1,460 (1,090 to 1,230 two minutes earlier) |
| 2 | 1,000 to 1,070 |
| 4 | 410 to 550 |
| 8 | 300 to 310 |

`perf` puts half of the time in the B-tree lookup. One thread would cap a closed loop near 800,000 gets/s, so answers on
tables without indeterminate writes, which cannot change the model, are compared in parallel batches. The rest, and any
mismatch, go through the serial path. Beyond about 3 million gets/s, run several benchmarks with their own table prefixes.

## First runs against real nodes

Two followers, profile `s3`, 30 s of load with deletes and transactions: a follower killed and restarted, the primary
killed and restarted, and the new primary paused for 6 s. 280,795 answers and 2,598 indeterminate writes gave no
violation and no unchecked answer, online and from the recorded file. A history of 200,000 shop reads, with the load and
the final verification of 256 MiB, had 23 MB and took 1.1 s to check. A run over 2 GiB peaked at 368 MB resident.
