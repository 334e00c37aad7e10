# Manifests and pack directories could exceed what readers accept

**Found by** an independent tester (a model) of the format's limits.

**Symptom.** With 3.7 million tiny tables, a purge made the primary publish a manifest of 1.09 GB on MinIO, which no node or tool reads.
With 1.9 million, the page store refused one of 559 MB, and the primary retried it until writes were refused.

**Cause.** The work of a checkpoint was bounded by page bytes, but a page of 25 bytes adds a manifest entry of up to 500. Relocation and merge
steps both had that mistake. The overlay charged a write to another table 128 bytes and the name, and its entry can take 256 and the name.
A pack of tiny pages could likewise have a directory of over the 8 MiB that the disk cache reads.

**Fix.**

- A table counts as at least 4 KiB in a batch of relocation and in the budget of merge steps. Together they add at most 147,456 entries, or 76 MB.
- The overlay charges each table of a transaction for its entry. The overlay is below 512 MiB plus one write, whose entries take at most 320 MiB.
- A pack has at most 209,715 pages.
- The page store accepts 1 GiB by default, which is the readers' limit. The S3 client refuses to store a larger object of any kind, so no root can name one.

Splitting a manifest into several objects would need no such arithmetic, but changes the stored format, and would not protect older formats.

**Cost.** Rewriting the packs of millions of tables takes dozens of checkpoints instead of one. A transaction on many tables takes up to twice the share of the overlay.

**Tests.** `tests/cluster/checkpoint/object_size_test.cc`.
