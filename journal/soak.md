# Soak runs

**Problem.** Leaks and slow garbage collection show only after many retention periods. The method is in
[docs/testing.md](../docs/testing.md), the hardware in [fault runs](fault-runs.md). Below, the *space ratio* is
the stored bytes, less what the primary wrote during the last retention period, over the size of the live values. Its
limit is 2.

## One hour, 9cd2c6e

**Failed.** Store, primary, follower, generator and the restarted follower each had a machine. All 72 million reads and
36 million writes succeeded with no violation. Descriptors, object count (about 6,300) and the time until a new follower
serves (0.90 s) were level. [The plot](soak-9cd2c6e.png) shows both failures, which began only after half an hour.

- **Space.** In minutes 44 to 46 the primary wrote less and the ratio rose to 2.25. That matches the slow rewriting
  below; I did not reproduce this instance.
- **Memory.** With a constant page cache, the follower grew by 300 MiB in minutes 31 to 38 and then shrank, and the
  primary grew from 3,450 to 4,150 MiB between minutes 43 and 55. I suspect `khugepaged`, which refills the holes that
  jemalloc purged when it collapses a range (`thp:always`). In minute 55 I set its `max_ptes_none` to 0 on the primary's
  machine, and the growth stopped; five minutes are evidence, not proof. That commit had no limit on the whole process.
  The later one should shrink the cache instead, but no soak has run long enough to show it.
- **Write stalls of 1 s** occurred in 161 of the first 2,173 seconds, and in none of 274 on loopback. The primary's
  machine retransmitted 218 SYNs in that time, so a log PUT on a new connection probably waits for the kernel's retry.

## Garbage in young packs

The space ratio reached 1.99 in minute 8. Trees take about 1.25 times their values, and packs 1.35 times their trees,
which explains 1.7. The rest was garbage in packs younger than half the retention, which did not count. That amount
depends on the write rate and not on the data, so a smaller database had to fail, and it did.

| Option | Data | Minutes | Highest space ratio | Stored, MiB | Written per log byte |
| --- | --- | --- | --- | --- | --- |
| Young for half the retention | 2 GiB | 60 | **2.25** | 7,250 | 10.0 |
| The same | 512 MiB | 5 | **3.00** | 3,810 | 7.0 |
| Young for an eighth of the retention | 2 GiB | 13 | 1.78 | 7,570 | 12.1 |
| Packs at 1.25 instead of 1.35 times their live bytes | 2 GiB | 13 | 1.84 | 7,350 | 11.0 |
| Young garbage limited to a tenth of the live bytes (6c1952c, with 778cfe5) | 2 GiB | 27 | 1.80 | 7,230 | 10.8 |
| The same | 512 MiB | 7 | 1.99 | 4,060 | 9.2 |

The last option is the only one that ties the exempt garbage to the database's size, and it leaves large databases
alone. No option makes the bucket smaller at this write rate: what is rewritten stays for a retention period too. Below
about 512 MiB in 16,000 tables the ratio will exceed 2 anyway, because the trees' overhead grows; at 512 MiB the page
cache already holds 1.46 times the values.

## Log segments were released late

With 6c1952c alone, the ratio was 2.05 one minute after the bulk load, which writes about 70 MB of log a second. A
listing found segments up to a quarter of the retention after their checkpoint. Since 778cfe5 the checkpoint releases
them itself, and the ratio in that minute was 1.46.

## Rewriting fell behind

[Fault run 2](fault-runs.md) found that packs were rewritten too slowly when checkpoints took longer than their interval.
The limit was per checkpoint, while garbage accrues per second. With `--checkpoint-interval 3s --retention 10s` for
nine minutes on one machine:

| Commit | Stored, middle and last third, MiB | Highest share of the limit | Verdict |
| --- | --- | --- | --- |
| 778cfe5 | 4,156 and 4,477 | 99.2% | Still growing |
| d8fa6fa | 4,122 and 4,169 | 90.7% | Level |

It costs about a tenth more written bytes there, and the primary peaked about 200 MiB higher. A checkpoint still empties
at most 64 packs, so rewriting can fall behind beyond 512 MiB per checkpoint.

## Huge pages

The growth after half an hour was `khugepaged`. On ac8359e the follower grew by 370 MiB in minutes 18 to 28. A sample of
its resident pages then found 478 MiB that held only zeros, against 153 MiB on the primary. jemalloc's purging splits a
huge page, `khugepaged` collapses eight ranges every 10 s and fills their holes, and the next purge splits them again
without releasing the filled holes, which jemalloc believes to be gone. It scans one process at a time, which explains the
late and separate starts.

| Setting | Commit | Minutes | Follower, MiB: minute 10; end | Primary | In huge pages | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `thp:always`, purging after 10 s | ac8359e | 51 | 3,000; 3,275 | 3,190; 3,281 | 6 to 10% from minute 6 | Failed at minute 33, level again at 51 |
| `thp:never` | cbfc102 | 60 | 2,929; 2,934 | 3,162; 3,055 | None | Passed |
| `thp:never` | b0a9486 | 60 | 2,937; 2,942 | 3,159; 3,118 | None | Passed |
| `thp:always`, purging only at the limit | cbfc102 | 60 | 3,733; 3,925 | 4,075; 3,689 | 99% until the first purge | Passed |

I proposed `thp:never`, since three alternating runs of pipelined gets showed no difference (367, 362 and 389 against 431,
395 and 341 thousand a second). That was wrong: the generator was probably the limit, and a comparison of CPU time per get
found 22% (see [the read path](read-path.md)). Nodes use the third setting.

It is bounded rather than flat. The follower crept up by 25 to 70 MiB per ten minutes. The primary reached the limit near
minute 45, purged 680 MiB, kept 43% of its memory in huge pages, and `khugepaged` began to refill. The limiter counts those
pages, so a node at its limit pays for them with cache.

Stored bytes stayed within 95.0% of their limit in all these runs.

A last run on cffe729, where nodes turn timed purging off themselves, was stopped after 53 minutes. Every check of
`bench/soak.py report` passed, with stored bytes at most 94.2% of the limit. The primary's resident memory rose by 4.8% from
the middle to the last third, just inside the tolerance, to a peak of 4,221 MiB under a limit of 4,096.

## Live memory is level

A run of 57 minutes on 530409f (512 MiB, 5,000 writes/s, a limit of 2 GiB) sampled jemalloc's allocated bytes every 2 s. Medians, MiB:

| From minute | 5 | 20 | 30 | 55 |
| --- | --- | --- | --- | --- |
| Primary: resident; allocated; of that, neither cache nor overlay | 1,692; 846; 151 | 1,756; 844; 151 | 1,822; 848; 153 | 1,907; 848; 150 |
| Follower | 1,586; 766; 78 | 1,620; 766; 78 | 1,648; 766; 78 | 1,180; 771; 80 |

There is no leak. What rises is memory that is not allocated, and that a node returned only at its limit. A build shared the
nodes' CPUs from minute 38 to 49; their allocations rose and fell back, and the follower's resident memory dropped afterwards.

## The hour that passed

This run used [a build before version 0.1.0](measured-commits.md).

One hour on one 8-core machine passed. All 73 million reads and 37 million writes succeeded, with no violation.

| Median | Middle third | Last third |
| --- | --- | --- |
| Resident memory of the primary; the follower, MiB | 4,195; 3,843 | 3,643; 3,903 |
| Descriptors of the primary; the follower | 141; 516 | 141; 516 |
| Objects | 5,953 | 5,905 |
| Stored, MiB (at most 94.8% of the limit) | 7,498 | 7,527 |
| Time until a new follower serves, s | 0.63 | 0.63 |

A node returns free memory only at its [limit](../docs/caching.md#memory-limit), here 4 GiB, so resident memory follows the peak. Allocated
memory beside the cache and the overlay [stays level](soak.md#live-memory-is-level).

![Memory, descriptors, objects, stored bytes and restart time over one hour](soak-passed.png)
