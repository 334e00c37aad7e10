# The commits behind the figures

The manual had five pages of measurements and three on testing, with the same figure in up to three of them and a commit
hash beside most tables. It now has [one](performance-0.2.0.md) of [each](../docs/testing.md), and marks with † what was
not measured on the released sources. Deleting those figures instead would have removed most of the misses, and everything
measured on several machines. Version 0.1.0 is commit `0a95955`, whose `src/` equals that of `58dc646`.

| Figures | Commit |
| --- | --- |
| The shop workload, each command, each dimension, table count, peers; `restart`, `saturated` and `disk` | `58dc646` ([output](final-measurements.md)) |
| Contended machine: the three rows marked †, whose read path equals that of `58dc646`; the last row; the 5-minute run | `d32de8b`; `58dc646`; `f151f0a` |
| Read overload | `fe701e0` |
| Data four times the caches: runs 1 to 3; run 4 | `d32de8b`; `58dc646` |
| `miss`, `traffic`, idle memory by table count | `d32de8b` |
| Followers on several machines: 1 and 32; 8 | `cbfc102`; `d32de8b` |
| Many cold followers: seven nodes; 32 followers | `b61cb2a`; `58dc646` |
| Kills at peak: 8 followers; 32; one machine | `b61cb2a`; `cbfc102`; `58dc646` |
| Store outage | `ab42d77` |
| Data size | `340cd1a` |
| Adoption designs | `108ba36` |
| Faults on separate machines | `b0a9486` |
| Soak | `cbfc102`, with the allocator setting that nodes have since |
| Hit rate, `overload`, `load`, write and miss overload, large tables and imports, users and TLS, import and export, inspection, the Python client, a scrape | Not recorded in the manual, and so marked † |

## Runs that left the manual

- Unpinned on the busy host, code without busy polling had a read p99 of 2.4, 9.8 and 3.1 ms in alternating runs with less
  steal, against 8.4, 81 and 30 ms with it. Seven [further pairs](reader-scheduling.md#polling-on-a-busy-host) on another
  host did not show that. At 20,000 reads/s, polling takes the 60% of a reader's CPU that was idle.
- A second run with 8 followers on several machines, on `b61cb2a`, had a p99 of 0.22 ms on the median follower, and no
  violation in 40 million checked answers.
- An earlier commit reached [1.24 times Valkey](final-measurements.md#repeats-against-530409f) unpipelined on 4 cores.
- The write p99 of 0.6 to 7 s at 50,000 writes/s is from [these runs](final-measurements.md#scale-on-a-loaded-machine).
