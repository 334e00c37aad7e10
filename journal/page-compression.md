# Page compression

**Problem.** The shop workload wrote 7.7 bytes to the store per log byte, and the goal for JSON rows was 5. Once the SSDs
must cover the database, stored bytes also decide their size, their wear and the blocks that one miss reads. This reverses
"Compression: none" of [table-layout](table-layout.md), which had only the store's bytes to gain.

## The codec

`build/release/bin/page_compression`, on leaves of 8 KiB with the rows of `fstore bench --value-format json`. CPU time, median
of five passes, one run, on a 32-vCPU AMD EPYC machine at a load average of 22.

| Codec | Ratio | Compress, µs | Decompress, µs | Ratio at 4 and 16 KiB |
| --- | --- | --- | --- | --- |
| LZ4 (chosen) | 2.63 | 11.4 | 2.8 | 2.22, 2.96 |
| LZ4 HC, level 3 | 2.89 | 48.5 | 2.3 | 2.38, 3.37 |
| LZ4 HC, level 9 | 2.91 | 52.7 | 2.3 | 2.38, 3.42 |
| zstd, level -1 | 3.05 | 21.1 | 6.5 | 2.49, 3.52 |
| zstd, level 1 | 3.83 | 27.6 | 13.0 | 3.10, 4.49 |
| zstd, level 3 | 3.88 | 31.7 | 11.0 | 3.14, 4.53 |

At 40,000 pages/s, LZ4 takes 0.11 of a follower's 2 cores, and zstd 0.44 to 0.52, on threads whose queues decide the p99. An
SSD null server needs 1.3 cores at that rate, so zstd would leave almost nothing. It would store 31% fewer bytes, but an LZ4
leaf of about 3 KiB already needs only one or two blocks. LZ4 HC gains 10% for four times the primary's CPU time; it has the
same decoder, so it can be adopted without a new format. Only LZ4 was run in a cluster. Dictionaries were not tried: they
would make a page depend on another object.

## Incompressible data

A page is stored compressed only if that saves an eighth, so nothing grows and such pages are never decompressed. I expected
LZ4 to give up on random bytes at no cost. It takes 6.7 µs per page, 60% of a success. Counting the distinct values of 256
sampled bytes brings that to 1.2 µs, with the page not in the CPU cache. Skipping pages after a failure was rejected: most tables write
one or two pages per checkpoint, so the state would be shared between tables, and one merchant's images would cost the others
their compression.

The sample misses two cases. Hexadecimal text passes it and fails in LZ4, at 13.8 µs per page (zstd would halve it). A page
that repeats one random string is taken for random.

## The reference

It keeps its 32 bytes: one flag, 23 bits of offset, and 20 bits each for the stored and the saved length. Pages of 1 MiB or
more therefore stay plain. A longer form for compressed pages would have no limit, but relocation patches references in place,
and a parent would change its size with its children's compression. The limit also bounds one decompression on a reader thread.

The checksum is over the plain bytes. A follower rebuilds a page, compares it, and takes both lengths from the page list, so it
neither compresses nor depends on the primary's LZ4 version. `Tree::byte_count` is plain too, so merges happen when they did
before. An import states its saved bytes, which keeps the primary's check of its byte counts exact.

## Garbage collection

It used to hold every page of up to 64 packs as a cached page. Rows of one repeated byte shrink dozens of times, so that would
have been tens of GiB. Limiting a pack by its plain bytes would bound it, but such packs would stay below the size at which
packs are combined, and be rewritten forever. The collector now keeps the stored packs, each page's first key and the interior
pages, and copies stored bytes. It therefore does not compress the pages of format 1; only merges do.

## Results

`bench/cold_cache.py traffic --warmup-s 240 --duration-s 90 --value-format F`, with `FSTORE_CREATE_FORMAT=1` for format 1.
One run each, side by side on a machine at a load average of 30 to 47, with the earlier disk cache. Format 2 also has the
merge policy for deletions, which this workload hardly uses.

| Rows | Writes | Format | Store bytes per log byte | The follower's | Checkpoint thread, cores |
| --- | --- | --- | --- | --- | --- |
| Random | Shop mix | 1 | 7.74 | 1.86 | 0.155 |
| Random | Shop mix | 2 | 7.66 | 1.83 | 0.158 |
| JSON | Shop mix | 1 | 7.71 | 1.84 | 0.154 |
| JSON | Shop mix | 2 | 4.24 | 1.04 | 0.208 |
| Random | Scattered | 2 | 13.41 | 2.94 | 0.235 |
| JSON | Scattered | 2 | 6.88 | 1.70 | 0.323 |

One of those bytes is the log itself, which is not compressed. The rest shrinks 2.1 times, not 2.6: it includes small pages
of runs, interior pages and manifests. Scattered JSON writes miss the goal of 5. By the ratios above, zstd would bring them to
about 5.0, so the remedy is a merge that rewrites fewer leaves, not another codec.

## Tests

Nine cluster scenarios failed at first, because their rows of one repeated byte no longer filled enough packs. Others would
have passed their limits on stored bytes for the wrong reason. That fixture therefore turns compression off. The simulation,
`CompressionTest` and all tests on real processes have it on.
