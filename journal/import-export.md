# Import and export

## Problem

Data entered only through the log, at about 120 MB/s with the `s3` profile: over nine hours for 4 TB, with every
follower applying every byte. There was no way out except `ROW.SCAN` inside a 30 s snapshot.

## Import

Importers write base trees into packs, and one log record attaches them. The open question was where unsorted rows wait.

| Option | For | Against |
| --- | --- | --- |
| Sorted runs as trees in the store, merged or linked at the end | No local disk; sorted input is written once; resumable from any machine | Shuffled rows of 16,000 tables give runs x tables fragments (6 million for 100 GB) and as many small GETs |
| Runs in one memory-mapped file | No read buffers and no second merge pass | The resident size looks like the whole input, so a memory limit cannot be checked |
| **Runs in one local file, read through small buffers** | Bounded for any order and any number of tables | Temporary space of the input's size, even for sorted input |

The first two were rejected on paper. Decisions within the third:

- **Chunks.** One thread at a time reads a chunk that ends at a record boundary, which for CSV is a line end after an
  even number of quotes. That is exact only under strict quoting, so a quote in an unquoted cell is an error. Parsing
  is then parallel: libcsv costs 12 CPU seconds for 1.2 GB against 4 for Boost.JSON, but only about 0.7 s more wall time.
- **Resuming by content.** Each step is journalled under a hash of its inputs. Offsets and modification times would
  not work for a pipe, and would trust an edited file. The price is reading the input again.
- **One table on many threads.** The merge is divided into key ranges by sampling. A range returns the pages that have
  no parent yet, at most one page's worth for each level, and the fragments are linked without reading them.
- **Row checksums in the run file** cost 8 bytes a row. They came late, after noticing that this file was the only
  stored data without any, and that a resumed import trusts it for days.
- **JSON through SAX.** The DOM turns `1.10` into `1.1` and rounds long ids. Callbacks see the digits.
- **No guessing of the layout.** A rule such as "a lone `value` column is the value" would give `{"id":1,"value":5}`
  another shape than its neighbor with one more member. `--key-column` selects the layout for the whole input.
- **Other encodings are refused, not converted.** Windows-1252 cannot be told from its relatives.

Of 111 rewritten forms of two sample files (separators, titles, blank rows, line ends, number and date spellings), one
was silently misread: a `Total` row became a row. It now gets a warning, since `total` is also a valid key. Five
others give another JSON value by design: reordered or added columns or members, and numbers written as strings.

## Export

| Option | Why not |
| --- | --- |
| `SNAPSHOT.BEGIN` and scans | 30 s limit; evicts a follower's cache |
| A checkpoint plus the log's tail | Needs the engine in the exporter; a forced cut costs under a second instead |
| Racing the collector through page lists | Correct only if the exporter never pauses |
| A lease that stops all deletion | The store would grow by about 240 GB an hour under the shop workload (estimated) |
| **A lease on the packs up to the checkpoint's newest** | Chosen: the extra space is bounded by the database's size |

A trailer record would mark a complete stream, but every consumer would have to skip it, and filtering an export would
invalidate it. Instead each write to a stream is at most `PIPE_BUF` bytes and ends inside a record.

## Measurements

docs/import-export.md has the table. The limit for import is two passes over the data in memory, about twice the 0.65 s
that `cp` takes for 1.2 GB; it takes 2.3 s. Its profile is flat, with 8 of 12 CPU seconds in the kernel. Reading the
input and writing the run file are each serial, at about the speed of `cp`.

The first export was the worst gap. On the idle machine it took 5.1 to 5.3 s for 16,000 tables (5.8 to 6.6 s as CSV) and
34 to 36 s for 500,000. The guess had been that encoding would dominate; it is 2 CPU seconds. Two changes, timed
together and alternately with the old version on a busy machine, `s3` profile:

| Input | Before | After |
| --- | --- | --- |
| 16,000 tables, 1.2 GB | 5.23, 5.07, 6.59 s | 3.29, 3.23, 3.92 s |
| 500,000 tables of one leaf | 15.4, 13.7, 12.9 s | 4.24, 5.12, 3.89 s |

1. Interior pages were read 256 at a time while all threads waited. Batches are now 4 MiB. The second input has hardly
   any interior pages.
2. The gap that a GET reads across was a fixed share of a budget, 4 KiB for small tables, while neighbors by name lay
   further apart. It is now the widest gap whose total fits the budget.

The import figures of the manual precede two changes that were not timed by themselves: the check for existing names
sends 100,000 names a request instead of 10,000, and one merge takes four times as many runs.

Not done: an import lays tables out in the order in which its threads first see them, not by name. Shuffled input with
very many tiny tables therefore still exports with about one GET for each table.

## Benchmark data

A model of 7 billion rows does not fit in memory, and computing each initial value from the seed fails from the second
run on, because the first changed rows. Values therefore carry a checksum and their writer's id. The model holds only
a row count for each table and the current run's writes. The price: a stale version from an earlier run passes.

## Bugs

- An export waited for a whole `--checkpoint-interval`, because a new lease did not force a cut.
- A CSV row whose table name, key and value were only spaces was skipped as blank. The random round trip missed it and
  a review found it; the test now has that row.
- A command that started during a store outage failed at once, because the first read of the root was not retried.
- The fault tests' wait for a collection assumed that a new pack holds only garbage, and timed out once.

## A resumed import could replace its tables twice

The promise audit killed `import --replace --resume-dir` after it had deleted its journal and before it had printed its
result. Repeating the command, as the manual says, replaced the tables again and lost the writes in between. Printing
first would only narrow the window, since a script sees the exit status. Recognizing the same input and reporting the old
commit would turn a deliberate second import of one file into a silent no-op. So a receipt stays in the directory, and any
later use is an error. Reading that code showed a second path to the same loss: a commit without a reply, and a rerun
after the lease had ended. That is an error too.

The tests' `wait_for_collection` was rewritten after a timeout, to watch every new pack instead of one that may share live
pages. A second reader checked that it still returns only after a pack written after the call was deleted.
