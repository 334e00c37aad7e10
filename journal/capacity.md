# The capacity of version 0.3.0

`bench/ssd.py capacity` raises the rate by half until the median second's p99 reaches 5 ms, and then bisects to 6%. On a small machine one
noisy step decides the result, which is why the rounds differ by up to a factor of 3. On the large machine, each version had its own data set, aged by 120 s
of 40,000 writes/s. The new one warmed up for 28 s at 80,000 reads/s, and the old one for 15 s at 40,000.

| Figures in [the manual](../docs/performance.md) | Commit |
| --- | --- |
| Capacity; latency; cached gets; each command | 702b322 |
| Restarts with padded rows and with 64 GiB | 2ae7095 |
| Restarts at 12 GiB on the large machine, aged by 9 million writes at 40,000/s | 2541c51 |
| Thirty minutes | a97ee90 |
| A terabyte; the small machine beside it | 6079e0c; b211097, before it was rebased |
| Kvrocks | 2483146 |
| Table count, hit rate | d59d12c or its successor |
| A fleet; the router; overload; other writes | See [the fleet](fleet-benchmark.md#with-holdings), [the router](router.md), [admission](admission.md), [write isolation](write-isolation.md) |

## Before the second attempt at the CPU time

These figures precede [that work](miss-cpu.md). They are of 2541c51 on the large machine and 2ae7095 on the small ones; Kvrocks and cached gets on
one core are of 54b642b, and cached gets on four cores of a5c58d5. Old and new shared one aged data set and disk cache.

The three servers ran alternately, after 15 minutes of writes. Each cell has every round, in thousands of reads/s.

| Machine | Rows | 0.3.0 | 0.2.0 | Null server | Device reads per read | On 0.2.0 |
| --- | --- | --- | --- | --- | --- | --- |
| Large | JSON | 77, 81, 40 | 43, 52, 45 | 133, 210, 93 | **0.52 to 0.58** | 0.85 to 0.88 |
| Small | JSON | 57, 52, 60 | 11, 27, 32 | 44, 116, 110 | **0.53 to 0.56** | 0.91 to 1.04 |
| Small | JSON, with UUID keys | 57, 81, 81 | 50, 45, 29 | Failed, 135, 100 | **0.56 to 0.59** | 0.92 to 1.03 |
| Small | JSON; the hot set moves every 10 s | 54, 57, 52 | 33, 35 | 116, 110 | **0.58 to 0.60** | 0.91 to 0.93 |
| Small | 6 GiB of random bytes, behind 512 MiB | 70, 47, 42 | 21, 20, 29 | 105, 74, 142 | **0.81 to 0.85** | 1.34 to 1.72 |

By the medians, that is 1.6 to 2.2 times the capacity of 0.2.0, and **44 to 69% of the null server's**. The large machine's third round had up to 21%
steal time. With 64 GiB of newly imported rows it reached 77,000 reads/s at 0.69 device reads per read, in one run.

`bench/ssd.py compare` ran the phase `shop` for 30 s in each of those rounds on the large machine, and the phase `saturated` for 8 s on a small one,
with `--data-mib 6144`.

| | 0.3.0 | 0.2.0 | Null server | Kvrocks 2.14 |
| --- | --- | --- | --- | --- |
| p99 at 40,000 reads/s, ms | 1.0, 0.93, **1.8% failed** | 4.5, 1.8, 1.9 | 0.29, 0.22, 1.4 | |
| The same near adoptions | 0.75, 0.89, **failed** | 9.1, 1.9, 1.7 | | |
| Thousand gets/s per core | 38, 37, 44 | | 43, 42, 47 | 13, 14, 17 |

Cached gets, in thousands per second:

| | Machine | 0.3.0 | 0.2.0 | Valkey 9.1 replica | Null server | Target |
| --- | --- | --- | --- | --- | --- | --- |
| Unpipelined, 4 cores | Large | **224** | 201 | 175 | 278 | 90% of the null server |
| Pipeline 16, 4 cores | Large | **1,368** | 1,494 | 443 | 3,603 | 4.5 times Valkey |
| Unpipelined, 1 core | Small | 65 | 63 | 54 | 69 | |
| Pipeline 16, 1 core | Small | **429** | 456 | 241 | 541 | 2 times Valkey |

- The first machine with the moving hot set was lost during its second round, after 165,000 and 157,000 reads/s against 124,000 on 0.2.0 and
  275,000 for the null server. The manual has a repetition on a slower one, with 25 s of warm-up.
- The first null server beside UUID keys failed because its fixed
  replies have decimal keys.
- These runs have more device reads per read than minute 15 of the long run, which had 0.49. Probably 40 to 100 s of load do not yet fill the cache.
- On an 8-core machine the generator saturated at 90,000 reads/s in a trial, so some of the null server's figures may be the generator's.
- Reader time per read at the capacity was 39 µs against the null server's 24 (ff74ca0, large machine). The profile is flat: besides the kernel,
  decompression takes 7% of the follower's CPUs, and no other function over 3%. [Fewer device reads](memory-tiers.md) did not lower the CPU time
  per read; the capacity came from [using every CPU](connection-migration.md).
- An idle primary with a million tables had 719 to 790 MiB resident, against 478 and 1,220 on 0.2.0. Much of that is free memory, which is
  returned only at the limit, so the manual no longer gives it. With a limit of 8 GiB, the live heap has grown by 93 MiB.
- Cached p99 at 40,000 gets/s could not be compared on the small machine: 3.1 ms against 10 on 0.2.0, where the null server had 0.17 to 9.4.
- In the large machine's third round the host withheld 2 to 21% of the follower's CPU time, and 0 to 8% of that of 0.2.0. The follower refused
  21,298 reads at 40,000 reads/s. Whether it would have caught up without shedding was not examined.

## With 64 GiB

Three alternating rounds at 853665f on the large machine, with `--data-mib 65536 --memory-mib 1024 --aging-seconds 120 --cache-warmup-seconds 35`, gave the manual's row.
The follower's CPU time limited each. Version 2ae7095 had reached 77,000 reads/s on newly imported rows, which have no runs, so the two do not compare.

## Moved from the manual

- The figures for history and restore are of b2c5ed9.
- 32 empty followers, before the stall after a restart was fixed: No write failed. Their p99 rose 1.09 times in the median second, and **3.1** in the worst. The followers read **1.38** bytes per pack byte, including manifests and the log.
