# Log nodes against a faster bucket and the peers

**Question.** Are three more disks worth operating, if a low-latency bucket needs no new process?

Commit bcb954e2 ran three times on an idle 32-CPU AMD EPYC machine, alternating with b3c4af91. [The manual](performance-0.3.0.md#write-latency) has the ranges and commands. No answer was wrong.

**A low-latency bucket.** With profile `s3-express` and no log nodes, the median write took 26 ms and the p99 53 to 55 ms, against 1.1 to 1.2 and 3.6 to 3.8 ms. The bucket's PUT has a median of 8 ms, but a commit also waits for the
spacing of segments, for earlier segments and for a GET. A proof of freshness needs a GET of 5 ms, which alone is the whole budget of a read. Such a bucket needs no operation and loses nothing with the machines,
but it does not bridge an outage of the store.

**Misses.** The median is four times a round trip plus a sync, and 0.54 to 0.63 times PostgreSQL's. With 1 ms between nodes, the limit was 1.49 to 1.62 ms, and the median 1.8 to 1.9 times that.
[The integration](quorum-log-in-nodes.md) and [the log node](log-node-storage.md) explain where the time goes.

When a log node is killed or paused, the worst second has a write p99 of 92 to 193 ms and a read p99 of 18 to 32 ms. That matches the switch that drops the member after 2 s, and was not traced. Hiding the pause of a switch is the next step.

**Other figures of those runs.** With 2% `LATEST` reads the p99 was 2.3 to 3.0 ms, and for a checkout page 1.1 to 1.3 ms. No request failed in a store outage of 4 s. Incrementing one row reached 12,900 to 13,800 a second, and 797 to 963 in PostgreSQL.
On the contended row, etcd reached 282 commits a second.
In one run each, `s3-express` and etcd had a first read of 12.6 and 2.1 ms, and a checkout of 28 and 4.1 ms. `s3-express` reached 38 commits a second on the contended row.

**The reduced peak,** on c9a6eb36, reused one database, and each run was worse than the one before. The worst second's p99 was 2.4, 3.9 and 85 ms directly, and 8.4, 20 and 2,751 ms through the router, against a p99 of 0.47 ms
for the null server. The flight recorder blamed the device and cache fills. This was not investigated. The cost of frequent batches to the capacity from SSD was not measured.
