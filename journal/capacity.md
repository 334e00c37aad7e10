# The capacity of version 0.3.0

`bench/ssd.py capacity` raises the rate by half until the median second's p99 reaches 5 ms, and then bisects to 6%. On a small machine one
noisy step decides the result, which is why the rounds differ by up to a factor of 3. Old and new shared one aged data set and disk cache.

| Figures in [the manual](../docs/performance.md) | Commit |
| --- | --- |
| Capacity on small machines; a terabyte; restarts with padded rows and with 64 GiB | 2ae7095 |
| Thirty minutes at 40,000 reads/s | 1a62d98 |
| Each command, table count, hit rate | d59d12c or its successor |
| Peers | a5c58d5, before 2e0efc6 stopped queueing the turns of a sole tenant |
| A fleet; the router; overload; other writes | See [the fleet](fleet-benchmark.md#with-holdings), [the router](router.md), [admission](admission.md), [write isolation](write-isolation.md) |

- The machine with the moving hot set was lost during its second round. The first null server beside UUID keys failed because its fixed
  replies have decimal keys.
- After 100 s of load the memory cache has not yet reached its steady state, so these runs have more device reads per read than minute 15 of
  the long run, which had 0.49.
- On an 8-core machine the generator saturated at 90,000 reads/s in a trial, so some of the null server's figures may be the generator's.
- Reader time per read at the capacity was 39 µs against the null server's 24 (ff74ca0, large machine). The profile is flat: besides the kernel,
  decompression takes 7% of the follower's CPUs, and no other function over 3%. [Fewer device reads](memory-tiers.md) did not lower the CPU time
  per read; the capacity came from [using every CPU](connection-migration.md).
- An idle primary with a million tables had 719 to 790 MiB resident, against 478 and 1,220 on 0.2.0. Much of that is free memory, which is
  returned only at the limit, so the manual no longer gives it. With a limit of 8 GiB, the live heap has grown by 93 MiB.
