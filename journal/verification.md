# Verifying a large, live database in bounded memory

**Problem.** 4 TB are about 500 million pages in 500,000 packs, and a table's pages are scattered over many packs. A
verification takes far longer than the 60 s for which replaced objects are kept. It should write nothing, so it cannot
take a lease.

## Order of reads

Only the last option was built; the figures of the others are estimates.

| Option | Requests for 4 TB | Weakness |
| --- | --- | --- |
| Walk each tree and read its leaves, coalesced in batches | Up to one per page | Hours and a large bill after scattered writes |
| Read each pack and check it against its own directory | One per pack | Misses a wrong reference, and a valid pack under the wrong name |
| Per pack, a sum of hashes of the references | One per pack | Needs to know which pages are live, and that each was counted once |
| Per pack, 8 bytes for each reference: offset and fingerprint | One per pack, plus interior pages | 4 GB of memory, hence passes over ranges of packs |

With a list, duplicates can be removed, which is what makes the live case simple.

## Collection during the walk

A collected leaf needs nothing: its reference was seen in its parent. A collected interior page hides descendants that
may be old and still live. Restarting the table from the newest catalog would never finish for a large, busy table.
The walker instead keeps each pending page's key range, and walks only that range in the newest trees.

The live pages of a pack only get fewer. So the bytes found lie between the pack's live bytes in the last and the first
catalog, and are exact if no interior page was lost. Without the second walk, three of the five live tests report wrong
accounting. On real processes, with a retention of 4 s, continuous overwrites and `--parallel 1`, a run of 24 s over
217 packs saw 37 of them collected and reported no damage.

## Older catalogs

The root names only the newest full catalog. Counting the shards of older ones in a listing was wrong once catalogs were
written in the background: one that is in progress or abandoned looks complete and lacks tables. Only those before the
root's, and of its term, are used.

## Measurements

`docs/inspect.md` has the figures. On one table of 1.4 GiB a run made 227 GETs for 206 packs. The slowest report is
`--tables` with a million tables, at about 5 µs of CPU time per row. Its profile is flat (comparing names 13%, page
clearing 21%, text width and escaping 12%), so it was left alone. Several passes have run only in a test, with the
memory limit set to 512 bytes.
