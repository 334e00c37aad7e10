# A process that outlived its database damaged the next one

**Found by** independent testers (models) of earlier leads and of the backup tools.

**How it showed.** An operator emptied a prefix, and recreated the database or restored it with `fstore copy`, while an old process was paused,
cut off, or only waiting for input.

| Old process | Effect on the new database |
| --- | --- |
| A primary with queued deletions | It deleted all packs of the restored copy |
| A primary in a checkpoint, or an import | It overwrote a live pack or manifest. In some runs a table vanished and `inspect --verify` passed |
| A primary with a write in its socket | Its segment took a future slot, and blocked the log permanently |
| `fstore copy`, with a slow claim | It overwrote the packs of a database that had just been created under `--to` |

Also, `fstore purge` deleted the `root` of a backup under `SOURCE/hot-sets`.

**Cause.** All databases used the same object names, a copy kept its source's pack names, and packs and manifests were written without a condition.
Any name directly below `hot-sets/` or `challenges/` counted as a hot set or a challenge.

## Options

| Option | Verdict |
| --- | --- |
| Read the root before each request | The process can be paused between the two, and a request can be delayed in the network. |
| Conditional PUTs alone | They stop overwrites, but neither deletions nor a segment in a free slot. |
| A random first term, lease id or sequence | A copy must keep the source's pack ids, which are inside checksummed pages. Terms also have too few bits. |
| A directory for each database | Safe, but store policies and fault rules that name `hot-sets/` or `packs/` stop working. |
| A suffix on each name | Safe, but programs that parse the last component as a number stop working. |
| **12 random digits before each number** | Chosen. Directories, extensions, terms and the order of names stay, and consecutive segments have consecutive numbers. |

**Fix.** The root of a new database or copy has a key namespace. The first root that a store client reads binds it for good. It then inserts the
namespace into every key, and omits other namespaces from listings, so the code above it cannot name another database's object. That covers
restores, seals, hot sets and `members` too. Messages and `inspect` show the stored names.

Packs, checkpoints and the objects of imports are also written with `If-None-Match`. An import stops once it sees another database. Hot sets and challenges
are recognized by their exact form.

**Cost.** Stored format 4. A program that computes a whole object name must take the digits from a listing. A failed PUT of a pack is followed by a GET. An object that an old
process writes late stays in the prefix, unused, until an operator deletes it.

**Not covered.** A successor that is created with `--create-format 3` or by 0.3.0 has plain names, and is protected only from overwrites. A prefix that an S3
tool or a file backup has rolled back holds the same database under the same names, so nothing distinguishes its objects from those that an old primary was entitled to delete.

**Tests.** `tests/faults/test_replaced_database.py` holds the old process's requests in a proxy, and delivers them after the replacement. All its cases fail on 0.3.0. Also
`test_run_spares_the_database_that_was_created_during_its_claim` and `KeyNamespaceTest.*`.
