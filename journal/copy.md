# Copying a running database

**Problem.** The only backup was a full export. After an import of it, positions started again at 1, so every session token got `BEHIND`,
and was later accepted for other writes. Copying the prefix with an S3 tool had to finish within one retention period, and gave a second
database with the same id, pack names and positions.

## What is copied

| Option | Verdict |
| --- | --- |
| Live pages only, into new packs | Up to 26% smaller, and free of deleted rows. But every interior page changes, so nothing can be skipped in the next run. |
| Server-side `CopyObject` | No bytes through the tool, but no verification, and only within one store. Not built. |
| **Whole packs under their own names** | Chosen. A name never denotes other content, so a listing says what is new. |

For a past position, the log since the kept checkpoint can be 20 GB. Copying it would leave the replay to the first node, whose overlay is
bounded. So the tool sorts it externally, and stores one more run for each table. The same path copies a source without a primary.

## Tokens

| Option | Verdict |
| --- | --- |
| Continue from the source's position | A later token of the source gets `BEHIND` until the copy has written as much, and is then served without its write. |
| Jump ahead | No token waits, but a session that has lost a write does not learn it. |
| Put the database id into tokens | Breaks every client. |
| **Jump ahead, and record the gap in the root** | Chosen. A token in the gap gets `DIVERGED`. A database that is no copy tests an empty list. |

The gap is 2^44 plus a random part, so that two copies of one source do not accept each other's tokens either. A router sends the maximum of the
client's `AFTER` and its own, which hid a diverged token on any connection that had read before. It now passes the original as `TOKEN`.

## Not destroying anything

- **A primary can start on the copy at any moment.** With the source's next term, it would write the pack names that the source uses after
  its own next failover, and a running copy would overwrite them. So terms and lease ids jump as well.
- **The first draft raised the root's term in each run,** to get new names for the catalog. A primary on the previous copy then takes exactly the
  term of the unfinished run. The names now come from a range below the root's term. With one name for all runs, 118 of 600 seeds fail, which is
  about all that copy.
- **A started copy is refused even without writes.** Allowing it needs a takeover with a seal, since its primary may still run.
- **A duplicated or rolled-back bucket** has the source's id, and other packs under the same names, possibly of the same size. Comparing every
  pack takes a million requests at 4 TB. Histories diverge only between terms, so one pack of each term and import is compared.
- **Each run draws a new database id.** With `--position`, a run can go back, which no follower or disk cache could follow.
- **[Closed later](bug-copy-damages-backup.md):** a run that is suspended between its check of the claim and a batch of deletions can remove a pack that a later run has kept.
  That needs a pack which only the later run's catalog has. The store interface has no conditional deletion.

## Measurements

3,289 MiB in 604 packs between two page stores with profile `s3`. All three processes shared an 8-core AMD EPYC virtual machine.

| `--parallel` | Seconds | MiB/s | CPU seconds of the tool |
| --- | --- | --- | --- |
| 8 | 25.3 | 130 | 21 |
| 32 | 9.3, 7.8, 8.0 | 355 to 421 | 17 to 21 |
| 64 | 6.6 | 497 | 17 |

`fstore inspect --verify`, which only reads the source, took 7.4 s. A pack takes three requests in sequence, since it is read back, so the rate
follows `--parallel` until the CPUs run out. The two stores used as much CPU time as the tool.

Ten seconds after a full copy of 1,920 MiB under the shop workload's writes, the next run wrote 157 MiB, in 2.7 s on a loaded machine.
