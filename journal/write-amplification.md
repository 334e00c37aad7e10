# Write amplification on JSON rows

**Problem.** Late in thirty-minute runs the primary wrote up to 6.4 bytes to the store per log byte, and 8.5 with uniform keys. The
target is 5.

Real processes were useless for comparing options on a busy machine: checkpoints fell behind, became larger, and wrote less.
`build/release/bin/write_amplification` runs the real primary in virtual time, with a sixteenth of the merchants, data, writes, memory
and pack size. The figures are the mean of minutes 21 to 30.

Near the end of the uniform run, a log byte cost 1 for itself, 2.8 in runs, 0.8 in the base and interior pages, 1.8 in relocation and 0.5 in
metadata. The guess that scattered rows' leaves dominate was wrong: a row is rewritten about six times on its way through four runs.

| Each change by itself | `--hot-set-seconds 120` | `--zipf 0` | Cost |
| --- | --- | --- | --- |
| None | 5.92 | 7.20 | |
| **A table's two oldest runs get their own packs (chosen)** | 5.77 | 6.59 | One PUT per checkpoint, 2% more packs |
| The same for one run; for three | 5.77; 5.79 | 6.90; 6.82 | |
| Relocated pages get their own packs | 5.72 | 6.83 | 22% more packs, in every follower's index |
| Busy tables get their own packs | 5.98 | 7.21 | |
| A run absorbs older ones of up to twice its size | 5.80 | 6.89 | 12% fewer runs, but nodes of different versions no longer rebuild each other's pages |
| Five runs | 5.42 | 6.62 | 11% more runs for reads to probe |
| Merge at 128 KiB | 6.14 | 7.38 | |
| Packs at 1.5 instead of 1.35 times their live bytes | 5.28 | 6.43 | 11% more SSD space |
| LZ4HC level 3 | 5.52 | 6.87 | Much more CPU in checkpoints; 9% less space |

The chosen change with five runs and 1.5 times the live bytes reaches 4.78 and 5.16. That would pay for the store's bandwidth with
the followers' SSD space and read time, which are what limits this product, so only the change that costs reads nothing was made.

## A second attempt

The model had the default retention of 60 s, and the benchmark has 10 s, which exempts fewer young packs. With that and a fixed hot set it gives
6.92, as the real primary did in its thirtieth minute. Counting each kind of page then showed that relocation was 2.4 of those bytes, and that over half of it
moved leaves of bases, which should hardly move. Relocated runs shared their packs, died soon, and made those packs sparse.

| Cumulative, with a fixed hot set | Bytes per log byte | Runs | Moved runs | Moved base | Runs in 1,008 tables |
| --- | --- | --- | --- | --- | --- |
| Before | 6.92 | 2.25 | 0.88 | 1.31 | 3,584 |
| Moved runs go with the old runs, and packs are chosen by density and age | 5.53 | 2.31 | 0.25 | 0.68 | 3,586 |
| Interior pages of bases go with the old runs too | 5.44 | 2.32 | 0.26 | 0.58 | 3,589 |
| Five runs | 5.01 | 1.90 | 0.23 | 0.60 | 3,981 |
| Newer runs are absorbed sooner | 5.05 | 1.99 | 0.28 | 0.52 | 3,673 |
| **As built**, with the square root of the age | 5.13 | | | | 3,652 |

With a retention of 20 s, from 6.57, the first half of the second line alone gave 6.05 and the other half 5.65. With a moving hot set the result fell from 6.66
to 5.00, and with uniform keys from 7.64 to 5.45.

- Five runs cost no device reads in [their model](memory-tiers.md#method): 0.549 against 0.551. The fifth line takes back the 11% more runs that a get would
  probe. It needs stored format 3, because nodes of 0.2.0 could not rebuild such pages. With four runs, the best ratios gave 5.26.
- With four runs, the age's exponents 0.5, 1 and 2 gave 5.45, 5.44 and 5.52. The lowest was chosen because ages range over six orders of magnitude at 4 TB.
- Packs at 1.45 times their live bytes would save another 0.3, and meet the target. That was rejected: it costs 7% more SSD at any size, while relocation matters only
  where 35% of the database is a few minutes of writes. At 4 TB that is about ten hours.

Real primaries on a97ee90 wrote 5.07, 5.00 and 5.46 in minutes 26 to 30, with a fixed hot set, a moving one and uniform keys; the model had predicted 5.13, 5.00 and 5.45.
**The target is still missed**, by 1% on the default workload.
