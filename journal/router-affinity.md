# Affinity by tenant

**Problem.** Two equal followers per table [saved 23%](router.md#affinity-by-itself) of the device reads, where a model predicted 36% or more. There were
two causes:

- A multi-get reads ten keys from all tables of one merchant. That is 5% of the reads but over a third of the key lookups, and seven in eight of those were
  in another table than the one by which the read was routed.
- Both followers of a pair cached the same rows.

## Options

`bench/router.py steady --followers 8 --data-mib 3072 --memory-mib 256 --read-rate 3000 --follower-option threads=1 busy-poll=0 --router-option threads=2
--bench-option write-rate=750 --seconds 10 --warmup-seconds 70`, on a virtual machine with 8 CPUs. The build was 052e8f8 with temporary switches, in three alternating rounds.

| Hashed by | Preference for the first follower | Device reads per read | Saved, by the medians | Busiest follower over the mean |
| --- | --- | --- | --- | --- |
| Direct connections | | 0.659, 0.680, 0.711 | | 1.01 |
| Table | None | 0.429, 0.433, 0.442 | 36% | 1.12 |
| Table | 32 to 1 | 0.456, 0.379, 0.397 | 42% | 1.01 |
| Tenant | None | 0.359, 0.367, 0.375 | 46% | 1.10 |
| **Tenant** | **32 to 1** | 0.300, 0.300, 0.307 | **56%** | 1.02 |

The first figure of the third row was the first run of all, with cold caches. The second row is about the earlier design, and saves more here than it did then.
That run had followers that polled on too few CPUs, and this one has other changes to the followers too.

Hashing by tenant alone would give one follower the largest merchant, which has 12% of all reads. So each thread counts reads by tenant in 2,048 counters, and divides a
tenant with over 1/128 of them by table. The first of such a table's two followers is the one that has been assigned fewer reads lately. Those tenants have about 39% of the reads,
which is enough to even out the rest. A database with a single tenant behaves as before.

The router counts assignments, not the reads that it has sent. Otherwise a restarted follower would have the lowest count, and get extra reads while it is cold.

## The trade-off

When a follower fails, its tenants move to followers that have had a tenth of their reads instead of half, and so cache less of them. We did not measure that by itself.
It may be why the [first second of a pause](router-latency.md#results) had a p99 of 5 to 9 ms on a device that four followers share. The constant is
`kFirstNodePreference`; by the table, even 1 would keep most of the gain.
