# The operator's side of the quorum log

**Problem.** With log nodes, the bucket is no longer the whole database, and three disks hold rows. Every tool assumed the opposite.

## Changing the members

| Option | Verdict |
| --- | --- |
| A command of the primary | It needs a new right and a running primary, and a failover in the middle needs its own protocol. |
| **A list in the root, which the primary follows (chosen)** | It is a setting like the history window, survives failovers, and takes effect at the next start if no primary runs. |

The tool then polls the root and the log nodes until three members report the generation as open. Reading the first version of the primary's side showed a race:
its update that opens a generation merged a concurrent change of the list. `--store-only` could thus return, and unregister a disk, just before a generation opened on it. That update now conflicts.

A removed log node stays in the root until the tool has seen its disk without a generation of the database, or the operator names it with `--forget`.

Tools read a log node with `INFO`, not with the protocol's `Describe`. That message needs the right `replicate`, which also reads and deletes batches, and a
monitoring user must not have it.

`--nodes` is not read from the configuration file. The router has an option of that name, and a key above the first section applies to every subcommand, so a
plain `fstore log` would have tried to change the members.

## What each tool needed

| Tool | Before | Now |
| --- | --- | --- |
| Export, restore, copy with a primary | They begin with a lease, which is a write, and wait for its checkpoint. | Unchanged |
| A restore's dry run and its check of tenants; the list of schema changes | They read the end of the stored log. | They first read `LATEST` and wait with `LOG.WAIT`. |
| Copy without a primary | It would have omitted the last writes silently. | It refuses, and names the `--position` that the store has. Reading the members instead would seal them, and could copy a write that a successor drops. |
| Purge | It began at the end of the stored log, and missed a deletion in 5% of the simulated seeds. | It begins at a `LATEST` read, and confirms that each log node has trimmed up to the checkpoint. |
| Repair of a lost root | The backup names an old generation or none, so the last writes would have been lost under `loss: none`. | It takes the newest generation with batches from the log nodes. It always names three members, so that recovery allows for one whose disk was lost. |
| Repair of a lost segment | It would have ended the log there, and the next primary would have erased the only copy of the later writes. | It rebuilds the segment from the members. |

**A wrong guess.** A stored segment first had only the time of its last batch, and the manual was going to say that `--at` is exact to 250 ms. The audit of backups, run with log
nodes, reported 3 violations in 8 checks of the promise that a time is exact to the millisecond. A segment now keeps the time of each of its batches.

## The fault scenarios with log nodes

Of 49 scenarios and tests of failovers, processes, partitions and the store, 41 pass with three log nodes. Their last comparison used a new follower without a
primary, and now uses a new primary. The other eight expect that the store proves freshness, or that writes fail without it.
Two of those show availability that log nodes give up: a follower that cannot reach a running primary stays stale, and so does a promotable node that cannot write to the store.
