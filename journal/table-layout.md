# Table layout

**Problem.** A checkpoint every second touches thousands of tables, most with one or two rows. Rewriting a leaf and its
path for each costs many times the log; deferring the rows in runs makes reads probe more trees. The goal is at most 15
bytes written per log byte, garbage collection included.

## Method

`build/release/bin/table_layout small|medium|large` runs the real `TableUpdate` with a sink that counts page bytes. It
uses the load generator's table sizes and popularity, and its two write patterns: *shop* (50% appends, 40% recent
updates, 10% anywhere) and *scattered* (uniform over merchants and keys).

| Tables | Count | Initial data | Writes per checkpoint | Checkpoints: warm-up, measured |
| --- | --- | --- | --- | --- |
| Small: an eighth of the 2 GiB shop | 2,000 | 256 MiB | 1,250 | 200, 200 |
| Medium: 1 to 18 MiB | 64 | 256 MiB | 400 | 400, 800 |
| Large: 11 to 90 MiB | 16 | 512 MiB | 200 | 800, 2,000 |

The byte counts are deterministic. They leave out the log, manifests, page lists and garbage collection. Each row
changes one parameter of the first. The program varies the current default, so it now prints the run counts and page
sizes at a threshold of 256 KiB; those below are at 1 MiB.

## Page bytes written per log byte

| Layout | Small, shop | Medium, shop | Large, shop | Small, scattered | Medium, scattered | Large, scattered |
| --- | --- | --- | --- | --- | --- | --- |
| 8 KiB pages, 4 runs, 1 MiB (first default) | 5.3 | 7.3 | 6.5 | 6.4 | 9.9 | 14.4 |
| Threshold 0: eager merging | 9.9 | 8.8 | 7.7 | 11.1 | 15.7 | 19.6 |
| **Threshold 256 KiB (chosen)** | 5.2 | 5.4 | 5.3 | 6.4 | 11.2 | 14.5 |
| Threshold 4 MiB | 5.3 | 8.5 | 11.2 | 6.4 | 10.5 | 15.1 |
| 1 run | 34.2 | 121.1 | 77.1 | 25.9 | 113.7 | 83.9 |
| 2 runs | 12.3 | 37.3 | 25.1 | 10.7 | 36.3 | 31.1 |
| 8 runs | 5.2 | 5.5 | 5.7 | 6.3 | 8.7 | 13.8 |
| 4 KiB pages | 4.9 | 6.9 | 6.0 | 5.9 | 9.1 | 10.6 |
| 16 KiB pages | 5.9 | 7.9 | 7.7 | 6.5 | 10.2 | 20.1 |
| 32 KiB pages | 6.4 | 8.9 | 9.7 | 6.5 | 10.4 | 27.1 |

## Get / scan of 20 rows, in µs

Thread CPU time of cached reads with the shop's popularity, the fastest of 12 passes that alternate between the
layouts. Every pass starts with cold CPU caches, and the machine (AMD EPYC, 32 vCPUs) had a load average near 60, so
compare only within a column. On small tables the three thresholds give almost the same trees and still differ by up to
19%, which is the noise. A first attempt timed the layouts one after another, and equal layouts differed by 74%.

| Layout | Small, shop | Medium, shop | Large, shop | Small, scattered | Medium, scattered | Large, scattered |
| --- | --- | --- | --- | --- | --- | --- |
| 8 KiB pages, 4 runs, 1 MiB (first default) | 2.7 / 12.4 | 2.4 / 13.6 | 2.6 / 12.9 | 2.7 / 11.9 | 2.4 / 15.3 | 2.1 / 11.7 |
| Threshold 0: eager merging | 2.5 / 8.1 | 2.0 / 8.8 | 2.5 / 10.1 | 2.3 / 8.0 | 1.9 / 8.1 | 1.8 / 7.9 |
| **Threshold 256 KiB (chosen)** | 2.6 / 12.4 | 2.1 / 11.7 | 2.3 / 11.9 | 2.5 / 12.1 | 2.0 / 13.1 | 1.9 / 10.2 |
| Threshold 4 MiB | 3.0 / 12.4 | 2.1 / 13.7 | 2.6 / 16.8 | 2.9 / 11.9 | 2.5 / 15.4 | 2.1 / 13.7 |
| 1 run | 2.7 / 11.1 | 2.2 / 10.8 | 2.4 / 11.0 | 2.9 / 11.5 | 1.8 / 11.0 | 2.2 / 9.8 |
| 2 runs | 2.8 / 12.4 | 1.6 / 13.2 | 2.6 / 12.1 | 3.0 / 12.1 | 2.0 / 12.5 | 2.0 / 10.5 |
| 8 runs | 3.2 / 13.1 | 2.0 / 13.7 | 2.5 / 12.6 | 2.7 / 12.2 | 2.6 / 14.8 | 2.1 / 11.6 |
| 4 KiB pages | 3.1 / 13.8 | 2.6 / 13.0 | 3.2 / 14.8 | 2.9 / 11.8 | 2.4 / 14.2 | 2.5 / 12.7 |
| 16 KiB pages | 3.0 / 11.4 | 1.9 / 11.7 | 2.4 / 12.4 | 2.6 / 12.7 | 1.9 / 14.2 | 1.8 / 10.8 |
| 32 KiB pages | 2.8 / 11.9 | 1.8 / 11.6 | 2.6 / 11.6 | 3.0 / 12.1 | 1.8 / 11.7 | 1.9 / 11.2 |

## Choices

- **Runs, not eager merging.** Eager merging writes 1.3 to 1.9 times as much as the chosen layout, and exceeds the goal
  of 15 for scattered writes on medium and large tables. The price of runs is in scans, which take 1.2 to 1.6 times as
  long; gets differ by less than the noise.
- **A threshold of 256 KiB; the first default of 1 MiB was a wrong guess.** The idea was that a later merge shares more
  leaves between rows. But appends and recent updates share their leaves anyway, and scattered rows in a large table
  share none at any of these thresholds, while four runs that must hold more are rewritten more often. 256 KiB writes
  26% and 18% less for the shop on medium and large tables, and its scans there are 8 to 14% faster. It writes 13% more
  for scattered writes on medium tables. Small tables merge at a quarter of their base, so little changes for them.
- **Four runs.** One or two are far worse than eager merging, because the last run is rewritten all the time. Eight
  save up to 25% at 1 MiB, about what the lower threshold saves, but a cold read would fetch more roots and descriptors
  would grow. Eight runs together with 256 KiB were not measured.
- **8 KiB pages.** 4 KiB saves 5 to 8% of the bytes (26% for scattered writes on large tables), but its gets were slower
  in five of six columns, by up to 22%, and it doubles the page count. 16 KiB reads a little faster on larger tables
  but writes 20 bytes per log byte for scattered writes.

Scattered writes on large tables remain the weak case: 14.5 before garbage collection, because each row costs a whole
leaf once. Only smaller pages, or a level of runs that grows with the base, would lower that.

## Compression: none

Later reversed; see [page-compression](page-compression.md), whose benchmark replaced this one.

`build/release/bin/page_compression` applies LZ4 to real leaves. The JSON rows are generated orders with fixed field
names, random identifiers and one to seven items. Times are the median of five passes over pages that are not in the
CPU cache.

| Values | Page, KiB | Ratio | Compress, us/page | Decompress, us/page |
| --- | --- | --- | --- | --- |
| random | 4 | 1.01 | 4.5 | 1.3 |
| random | 8 | 1.01 | 9.0 | 2.3 |
| random | 16 | 1.01 | 18.3 | 4.6 |
| random | 32 | 1.01 | 35.8 | 7.2 |
| JSON | 4 | 2.31 | 6.6 | 1.2 |
| JSON | 8 | 2.51 | 12.0 | 3.0 |
| JSON | 16 | 2.66 | 23.3 | 4.6 |
| JSON | 32 | 2.76 | 53.7 | 12.8 |

Random values, which the shop workload has, gain nothing. JSON would shrink 2.5 times, at 12 µs per 8 KiB page on the
primary and 3 µs per fetched page, which is small next to a store request. Cached pages would have to stay uncompressed,
since 3 µs would double a get, so it would save store bytes and no memory. It is the first thing to add if the store's
bytes matter for such data; a page's reference would then need both its stored and its plain length.
