# Rows in the memory cache

**Problem.** With the database on disk, 58 to 61% of gets missed memory, and the device and the readers' CPUs were both near
their limits ([pack-cache.md](pack-cache.md)). A hot row kept 13 cold ones in memory with it.

## Options

| Option | Judgement |
| --- | --- |
| Smaller pages | Measured in [page-size.md](page-size.md) |
| Rows keyed by their leaf's key | Needs no invalidation, but every merge makes the hottest rows cold, and a hit still descends the tree. Not built. |
| Rows invalidated by log application | Puts a lock on the control thread, and needs a range of positions per entry. Not built. |
| **Rows of the checkpointed trees, updated by adoption** | The overlay hides newer versions anyway, so only adoption has work to do, off the critical path |
| A separate cache for rows | Needs a split of the memory, and a second eviction policy, reclamation and limit. Rows are entries of the page cache instead. |

Rows are cached only from pages that came from a disk, and only once the cache is full. A database that fits in memory
therefore pays one relaxed load, and a node that reads from the store keeps whole pages, which its hot set describes.

## Measurements

6 GiB of random rows and 512 MiB of memory, of which the cache had 305 MB, on 8-core virtual machines. Each figure is one run.

Saturated gets after 30 s of warmup, without writes:

| Machine | Rows cached | Device KiB per get | Gets/s | Per core |
| --- | --- | --- | --- | --- |
| 1 | No | 4.95 | 53,700 | 35,400 |
| 1 | Yes | 4.05 | 67,900 | 38,400 |
| 2 | No | 4.78 | 87,000 | 45,500 |
| 2 | Yes | 4.34 | 94,300 | 48,600 |

The shop mix at 25,000 reads/s after 22 s of warmup. The runs of a machine shared one growing database, which adds roughly
0.2 KiB from each line to the next, so only large differences mean anything.

| Machine | Rows | A get's page enters at miss | A scan's | Warming | Device KiB per read |
| --- | --- | --- | --- | --- | --- |
| 1 | No | 2 | 2 | As before | 9.32 |
| 1 | Yes | 6 | 3 | As before | 8.97 |
| 1 | Yes | 6 | 3 | Run leaves not protected | 9.01 |
| 1 | Yes | 6 | 3 | Only tables with hot pages | 9.44 |
| 2 | Yes | 6 | 3 | None | 9.12 |
| 2 | Yes | 3 | 2 | Run leaves not protected | 9.61 |
| 2 | No | 3 | 3 | The same | 10.1 |
| 2 | Yes | 8 | 5 | The same | 12.8; the device fell behind |
| 3 | Yes | 6 | 3 | Only tables with hot pages | 9.21 |
| 3 | Yes | 8 | 4 | The same | 9.54 |
| 3 | Yes | 3 | 2 | The same | 9.89 |
| 3 | No | 3 | 3 | The same | 9.97 |

So rows save 9 to 18% of the device's bytes for gets, and about 5% for the shop mix, where scans cause a third of the bytes.
Warming stays as it was, since no variant clearly won. Rows have since got their own [admission and eviction](row-eviction.md).

**Wrong guesses.** I expected rows to halve the misses. At this size a hot merchant has only a few MiB, so all of its pages
are warm and caching it whole is nearly as good; and half a minute of reads is too short to find 400,000 rows. The gain should
be larger at 4 TB, where a model gives 51% hits against 36%, but that is not measured. I also expected warming to pollute the
cache with runs. Reads outnumber writes four to one on every table, so most runs are read before they are replaced.

The simulation did not reach this code at first: removing the update passed 600 seeds ([fault-review.md](fault-review.md)).
Doubling the ghost table made a repeated cold scan displace hot pages, which a prewarming test caught.
[row-eviction.md](row-eviction.md) has the later changes to admission and eviction.
