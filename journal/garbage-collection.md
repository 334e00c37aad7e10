# Garbage collection

**Problem.** At 4 TB there are about 500 million pages, so tracing is out. A deposed primary may wake up and delete.
Moving a page must not make it cold on the followers.

- **Counting.** Each manifest carries the live bytes of the packs that it changed. Dropping a table reads only its
  interior pages, at most 1,024 per checkpoint; the rest of the work is stored in the manifest and survives a failover.
- **Page identity is not page location.** The first design keyed caches by (pack, offset), so each relocation would have
  turned hot leaves cold on every follower. Keying by checksum alone fixes that, but XXH3 is not collision resistant,
  and one tenant could then craft a page that stands in for another's. The key is an id plus the checksum; the id is a
  counter from a random start. It costs 8 bytes per reference. Only interior pages above a moved page change identity.
- **Finding the live pages of a pack.** A back-pointer table would be as large as the interior pages. Instead the pack's
  directory names each page's table, and a live page lies on the search path of its own first key.
- **Listing instead of bookkeeping.** Log segments and manifests are found by listing four times per retention period:
  about 30 requests a minute. That one mechanism also covers the orphans of failed primaries and PUTs that land after
  their object was deleted, each of which would otherwise need its own code. Packs are too many to list that often, so
  checkpoints release them, and a listing every ten retention periods finds their orphans.
- **Young packs are left alone** for half a retention period. Most of a fresh run pack dies within seconds, and rewriting
  it early would copy pages that are about to be replaced.
- **Leases for followers** were rejected: a paused follower would either hold garbage without bound or lose its lease
  anyway, and then it needs the restart path that makes leases unnecessary.

[Soak runs](soak.md) later changed three things: checkpoints release log segments directly, the garbage in young packs
has a limit, and the rate of rewriting follows the rate of writing.
