# Write amplification on JSON rows

**Problem.** Late in thirty-minute runs the primary wrote up to 6.4 bytes to the store per log byte, and 8.5 with uniform keys. The
target is 5. **It is still missed.**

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
