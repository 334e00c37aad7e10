# The capacity of version 0.3.0

`bench/ssd.py capacity` raises the rate by half until the median second's p99 reaches 5 ms, and then bisects to 6%. On a small machine one
noisy step decides the result, which is why the rounds differ by up to a factor of 3. Old and new shared one aged data set and disk cache.

| Figures in [the manual](../docs/performance.md) | Commit |
| --- | --- |
| Capacity on small machines; restarts with padded rows and with 64 GiB | 2ae7095 |
| Capacity, latency and restarts at 12 GiB on the large machine, aged by 9 million writes at 40,000/s | 2541c51 |
| Thirty minutes | a97ee90 |
| A terabyte; the small machine beside it | 6079e0c; b211097, before it was rebased |
| Kvrocks, and cached gets on one core | 54b642b |
| Each command, table count, hit rate | d59d12c or its successor |
| Cached gets on four cores | a5c58d5, before 2e0efc6 stopped queueing the turns of a sole tenant |
| A fleet; the router; overload; other writes | See [the fleet](fleet-benchmark.md#with-holdings), [the router](router.md), [admission](admission.md), [write isolation](write-isolation.md) |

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
