# Garbage collection

**Problem.** At 4 TB there are about 500 million pages, so tracing is out. A deposed primary may wake up and delete.
Moving a page must not make it cold on the followers.

- **Counting.** Each manifest carries the live bytes of the packs that it changed. Dropping a table reads only its
  interior pages, at most 1,024 per checkpoint; the rest of the work is stored in the manifest and survives a failover.
- **Page identity is not page location.** The first design keyed caches by (pack, offset), so each relocation would have
  turned hot leaves cold on every follower. Keying by checksum alone fixes that, but XXH3 is not collision resistant,
  and one tenant could then craft a page that stands in for another's. The key is an id plus the checksum; the id is a
  counter from a random start. It costs 8 bytes per reference. Only interior pages above a moved page change identity.
- **Finding the live pages of a pack.** A back-pointer table would be as large as the interior pages. Instead the pack's
  directory names each page's table, and a live page lies on the search path of its own first key.
- **Listing instead of bookkeeping.** Log segments and manifests are found by listing four times per retention period:
  about 30 requests a minute. That one mechanism also covers the orphans of failed primaries and PUTs that land after
  their object was deleted, each of which would otherwise need its own code. Packs are too many to list that often, so
  checkpoints release them, and a listing every ten retention periods finds their orphans.
- **Young packs are left alone** for half a retention period. Most of a fresh run pack dies within seconds, and rewriting
  it early would copy pages that are about to be replaced.
- **Leases for followers** were rejected: a paused follower would either hold garbage without bound or lose its lease
  anyway, and then it needs the restart path that makes leases unnecessary.

[Soak runs](soak.md) later changed three things: checkpoints release log segments directly, the garbage in young packs
has a limit, and the rate of rewriting follows the rate of writing.

## A full store

[Fault run 2](fault-runs.md) stopped writing for good on a full disk. There were two deadlocks.

1. **The log took the space that collection freed.** While a checkpoint waited, the next memtable grew to the overlay
   limit, and its checkpoint was larger than everything that the retention window could release.
2. **Without a primary nobody collected,** and a takeover needs two PUTs.

| Option | Verdict |
| --- | --- |
| A reserve object that is deleted when the store is full | It costs space all the time, no size suits every database, and writes consume it unless they are refused anyway |
| Abandon the checkpoint, delete its packs, and write one that only rewrites sparse packs | First rejected: the manifest's name cannot be reused, since a PUT may land late. Added after fault run 3 hit a checkpoint that could never fit. The manifest now follows the packs, which adds one PUT's latency to each checkpoint. |
| Refuse writes at the first refused PUT, until the checkpointer is idle | Chosen. The retention window already is a reserve of about 60 checkpoints, and this keeps it for the checkpointer. |
| Refuse writes after any failed PUT of a checkpoint | A burst of 503s on packs would stop writes that the log could take, so "full" got its own error code |
| A candidate runs the collector on the stored root | Chosen. The collector's safety never depended on who wrote the root, except for the packs of the current term: those below the highest live one belong to published checkpoints. |

`FullStoreTest` gives the bucket 1.8 times the space of the live data under scattered overwrites. Without the refusal it
ends with a log segment that never fits; with it, writes commit in every round. On real disks see
[fault run 3](fault-runs.md).

## Checkpoints that reclaim nothing

A dropped table with an unreadable interior page kept an idle database writing a checkpoint every two seconds, because
its release never finished. Its packs were also chosen for rewriting again and again, which could displace all other
candidates. A checkpoint without log that changes no pack is now not published, and a pack that survives its rewrite is
excluded for up to a retention period. The page is retried, so the release resumes if it is restored. Until then the
pages below it stay in the store: counting them from the packs' directories instead would release them twice if it
came back.

## Memory of rewriting

Reading the next batch during a checkpoint (d8fa6fa) is safe: a batch chosen from an older catalog holds at worst dead
pages, which relocation ignores. But two batches of up to 512 MiB, and the bodies of one, could be in memory whatever
the node's limit. A batch is now at most an eighth of `--memory-cache`, and at least 128 MiB.

That limit was in stored bytes, but a batch keeps the first key of each page and the interior pages decompressed. Padded keys
of 4 KiB compress about a hundredfold, so one pack alone can exceed a node's memory, and fewer packs per batch cannot fix it.
A batch now ends inside a pack, and the next one continues there. Pages of dropped tables are skipped. Imported tables of
1,000 such rows, three quarters of them dropped; peak resident memory of the primary, one run each:

| | 160 tables, limit of 256 MiB |
| --- | --- |
| Bounded in stored bytes | 2,137 MiB |
| Bounded in plain bytes | 526 MiB |
| A retained byte counts four times, for its copies in the old and new parent and the next batch | 357 MiB |

500 tables with a limit of 512 MiB peak at 606 MiB. Measuring what the loaders really pin was rejected on paper: it needs the
parents of one slice before the next is taken, which serializes the round trips.

## Work that grew with the database

Choosing a batch visited every pack twice at each checkpoint: a million steps a second at 4 TB. `PackSelector` keeps the totals
and the sparse packs in order of density, and visits the young packs and at most 128 others. The listing of packs, 500 requests
at that size, now takes four pages per sweep, except for the first one of a term.

## An idle primary that relocated forever

In 2 of 100,000 simulation seeds (30977 and 77519 at ed64519), an idle primary wrote a checkpoint every two intervals without end. Each relocated one pack of a few
pages. The sizes repeated in a cycle, which suggests that the rewritten ancestors made the previous pack just as sparse. Relocation now stops after 16
idle checkpoints without a new minimum of garbage. Estimating the ancestors' cost in advance would need the trees, which the selector does not see.
