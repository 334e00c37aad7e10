# Structures per pack at 4 and 40 TB

## Question

The catalog, the disk index, the holders and the collector each have an entry per pack, and had run with a few thousand. Does anything grow faster than the
number of packs, or make a steady node do work in proportion to it?

## Method

`experiments/microbenchmarks/measure_packs.py --packs N` starts a primary and two promotable followers on a synthetic catalog of 16,000 tables and N packs, with
full but sparse disk caches and the latency of S3. All processes shared four CPUs of a machine with a load average of 70, so the times are upper bounds. There is
one run with 500,000 packs; the times of a second run with 5 million follow the first.

| | 500,000 packs | 5 million |
| --- | --- | --- |
| The primary starts and commits | 1.0 s | 1.9, 1.4 s |
| A follower starts and serves | 1.0 s | 2.4, 2.4 s |
| It then becomes ready | 0.7 s | 13.5, 12.9 s |
| A follower with a peer starts and becomes ready | 2.3 s | 26, 24 s |
| The primary is killed, and a follower commits | 0.45 s | 0.50 s |
| Its first checkpoint follows | 0.34 s | 1.3 s |
| Resident memory of the primary; of a follower with a disk | 240; 342 MB | 1,435; 1,862 MB |
| Cores of the primary; of a follower, with one writer | 0.073; 0.034 | 0.070; 0.032 |
| Slowest write, also while a peer is lost | 0.18 s | 0.28 s |

## Result

Steady work and the takeover do not depend on the number of packs. Memory and the start are linear: about 340 bytes and 2 to 5 µs per pack on a follower.

The start is a series of passes over two hash tables on the warm thread: the catalog, the disk's records, the own holdings, each peer's holdings, and the roles. Each
costs a cache miss per pack, and `HolderIndex::find_pack` alone has a fifth of all samples. A hash that keeps consecutive ids together would make this benchmark
several times faster, and was rejected: its ids are consecutive, but those of an old database are not. At 5 million packs the passes also delay the first adoption,
which timed out once and succeeded on its retry. One disk of 30 TB is beyond the intended hardware, so that stays a stated limit.

Not measured: the collector's listing of the packs, since the synthetic store holds none, and a rewrite of the full catalog.
