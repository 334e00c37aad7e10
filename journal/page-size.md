# Pages of 4 KiB or 8 KiB

**Problem.** A get that misses memory reads 8 KiB for a row of 550 bytes. Smaller pages would read less, and keep fewer cold
rows in memory. The [row cache](row-cache.md) addresses only the second.

## Measurement

Two builds that differ in `TableLayout::page_bytes`, both with the first version of the row cache, each with a newly loaded
database. One run each, at the same time on a busy 32-core virtual machine, so the counts are meaningful and the times are
not: `bench/ssd.py compare --data-mib 3072 --memory-mib 384 --unpinned --phases shop --warmup-seconds 60 --seconds 40
--value-formats random --bench-option read-rate=8000 write-rate=2000`.

| | 8 KiB | 4 KiB |
| --- | --- | --- |
| Reads that wait for the disk | 54.2% | 56.4% |
| Pages from the disk per read; neighbours share a device read | 0.92 | 1.07 |
| Device KiB per read | 7.06 | 4.25 |
| Follower's cores | 0.60 | 0.59 |
| Bytes written to the store per log byte | 4.79 | 4.66 |

With 8 KiB pages, the interior pages of 6 GiB took 41 to 52 MiB, about 1/130 of the data. With 4 KiB they must take twice
that, which was not measured. The page cache gives them a quarter of its capacity, about 70 MiB of a limit of 512 MiB, so
at 12 times the memory they would no longer fit, and many gets would need two sequential reads. A
[model](row-eviction.md#model) of that case gave 0.94 device reads per read against 0.85; with half of the capacity for
interior pages, it gave 0.84.

## Decision

Pages stay at 8 KiB. Smaller ones save 40% of the device's bytes, but no waits and no measurable CPU time, and they halve the
database whose interior pages fit in a given memory. They would suit a device that is limited by bandwidth, not by operations.
