# Sampling the hot set

**Problem.** Every 20 s a node summarized its hot set by visiting the reference of every leaf below a cached interior page, with one
acquisition of the cache's mutex each. With 512 GiB of rows behind 8 GiB that took 0.4 cores, on the thread that also fills the disk and
frees memory. A starting node read the whole index of every hot table first, which is 28 GB at 4 TB. All nodes shared one summary,
although a router sends each of them other tables.

| Option | Cost | Verdict |
| --- | --- | --- |
| The same walk at a fixed rate | Fixed per second, but one pass over 4 TB would take hours | Not built |
| A walk over the cache instead of the trees | Grows with the memory. A page does not know its table, and the cache holds rows and compact forms too. | Not built |
| A sample of the keys that clients read | Fixed: 4,000 samples a second, at most 131,072 kept | Chosen |

A sample weights each page by the probability that a read needs it, interior pages included, and knows nothing about the cache. A
read that is not sampled pays one comparison of its arrival time with a shared deadline.

**One object per node**, named by the hash of its advertised address. A file in the cache directory was the alternative; it would be
lost with the disk, and a hung disk would need handling. Objects need collection, which the earlier design had avoided: the primary
compares ETags hourly, so no clock is involved.

**What the sample loses.** Ranges described a large hot set exactly, and 131,072 keys cannot. That matters only without a disk cache,
when a miss costs 25 ms. There the node also loads the other leaves of each parent page with four or more sampled rows, the densest first.
They mostly lie in the gaps of the same range requests.

**A wrong first version** charged the sampled pages to the budget again in each later pass, and left 4% of the memory unused. An existing
test caught it.

## A test without a clock

`growth_test` runs a simulated cluster for 120 s with the same reads and writes, once with 8 MiB of rows and once with 68 MiB (500 and
4,250 packs), and counts mutex acquisitions and allocated bytes of all nodes.

| Mutex acquisitions | Small | Large |
| --- | --- | --- |
| 20042d8 | 241,165 | 290,413 |
| With sampling | 235,186 | 235,090 |

A loop that neither locks nor allocates would escape it. An instruction counter would not, but the virtual machines have none.

## Restarts under full load are still slow

With 192 GiB of padded rows behind 3 GiB on a virtual machine with 8 cores, a restarted follower served about 45,000 reads/s, so the
backlog of its 0.35 s start lasted for seconds. Without any prewarming it was no faster, in one run each: under load, prewarming only reads
earlier what clients would read anyway. It helps a node that gets its load after it is ready.

In the first second, 60,000 device reads completed only 4,000 client reads, because each of 250 sessions reads up to 128 requests ahead.
We tried a limit on a thread's prefetches in flight, with 12 GiB of JSON rows. The p99 in ms of the third second, in two runs each:

| No limit | 128 | 32 |
| --- | --- | --- |
| 2,097; 2,332 | 1,426; 1,938 | 1,250; 2,005 |

The gain is within the machine's noise, and the limit would also slow pipelines that read from a peer or the store, so it was not kept.
[The next attempt](restart-under-load.md) keeps pages on the disk.
