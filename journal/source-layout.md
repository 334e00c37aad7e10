# Subsystems and page sources

**Problem.** `src/` had 28 flat directories, with test tools among them and 5,900 lines in `server/`. `PageFetcher` chose between
memory, disk and store itself, and had three paths to the disk, so neither a new disk tier nor peers had a place.

## Layout

| Option | Judgement |
| --- | --- |
| Keep the short includes, with each subsystem on the include path | No edits, but `memory/page_cache.h` does not say where it is |
| **Includes with the full path** | One scripted edit, made before any other work so that nothing conflicted with it |
| `table` under `storage/` | It reads through the cache, which reads through `storage/`: a cycle between subsystems. It is under `engine/`. |
| A second binary for the tools | Breaks `fstore bench`, `cluster` and `page-store`. `src/main.cc` links both instead. |

## Page sources

A source is a coroutine that runs on the caller's executor and fills in the pages that it has. One that returned a future
was the alternative, and is what the store needs, but it would put a thread handoff into every disk read. So the store's source
makes that hop itself, and keeps its queues and shedding. It also inserts its own pages, because they must be cached even after
their request has timed out; the fetcher decides about pages from cheaper sources.

`reads_store_miss_total` was predicted before the fetch, and so missed reads that fell through a failing disk. The fetcher now
reports each tier that a read really waited for.
