# The fleet benchmark

## Design

It had to run on machines that allow one command each and no remote control, and on one machine.

| Option | Result |
| --- | --- |
| A controller that waits for each step to finish | Needs a command channel, and a second code path for one machine. |
| **A fixed schedule that each machine applies by its wall clock** | Chosen. `local` forks one process per machine, so both modes are one code path. |

- Readers run beside their follower, so only peer requests cross the network, whose round trip a null server measures.
  Histories of 320,000 reads/s are too large to collect, so only the writer's 200 reads/s per follower are checked in full.
- A slow link needs privileges, and a proxy in Python would be the bottleneck. `slow` stops the process for 18 ms in 20
  instead, and `external` leaves a real fault to the operator.
- The first version counted the reads of a follower's last 7 ms before its kill among the others', since the generator's
  seconds are offset. A second that overlaps a fault now belongs to the target.
- A loaded CI run counted 112 failed reads on the others in `pause`, and one failed write. Its records were gone. A run
  on a starved CPU gave both symptoms: the reads were those of followers whose restart had overrun the previous phase, and
  the write was never sent, which happens to a schema change when all churning merchants have one in flight. A follower
  now remains a target until it serves, and the test has churning merchants for 5 s of schema changes, not 0.5 s.
- The refill first ended when one follower reported full coverage. That gave "80% of the bandwidth" for a run in which the
  estimate was wrong and the disks were half empty. It now ends when every disk has its share.

## First runs

All ran on 16 CPUs of one 32-CPU machine that also compiled and tested, with random rows and the `s3` profile, on the first
version of the shared cache. **The load average was 25 to 170, so the latencies measure the machine**: the null server's p99
was 2 to 15 ms in the median second. Each ran once, and no checked answer was wrong.

```sh
C="--data-mib 1024 --merchants 500 --read-rate 1000 --write-rate 300 --sessions 10 --setup-seconds 25 --store-mib-per-s 100"
P="baseline=10 empty-restart=10 kill=9 pause=9 slow=9 rolling-restart=3"
bench/fleet.py local two-copies $C --phases $P add=12 remove=24    # load 24 to 82
bench/fleet.py local full-copies $C --disk-mib 1400 --phases $P    # load 82 to 113
```

| The other followers | Baseline | Empty restart | Kill | Pause | Slow | Rolling | Add | Remove |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Two copies: failed reads | 0 | 0 | 0 | 0 | 0 | 384 | 0 | 0 |
| Reads from the store, % | 0 | 0 | 0 | 0.10 | 0 | 0.05 | 0.04 | 0.44 |
| Worst second's p99, ms | 129 | 129 | 38 | 245 | 41 | failed | 3,708 | 352 |
| The null server's, ms | 13 | 21 | 11 | 6 | 12 | 34 | 15 | 44 |
| Full copies: failed reads | 0 | 0 | 0 | 0 | 0 | 249 | | |
| Reads from the store, % | 0 | 0 | 0 | 0 | 0 | 0.10 | | |
| Worst second's p99, ms | 17 | 27 | 111 | 1,636 | 675 | failed | | |
| The null server's, ms | 3 | 4 | 11 | 116 | 73 | 102 | | |

- With two copies 53% of the reads waited for a peer and 19% for the disk; with full copies none and 69%.
- A follower that restarted with an empty disk was ready within 1 s, and failed no read and sent none to the store, with
  either. Its p99 never fell under 5 ms with two copies, nor did the baseline's.
- The 384 failures were `LOADING` from a follower whose start outlasted its turn of 3 s; the 249 were not examined. Under CPU
  contention a start took up to 2.5 s from listening to the first root, and added followers failed 5,225 reads that way.
- Removing two followers at once loses both copies of some packs, hence the 0.44%.
- A first run at 2,000 reads/s and a load of 47 to 83 collapsed for 25 s, with 145,000 failed reads on the other followers.
  Their CPU time fell to a fifth as that began, so they were probably starved. That was not proven.

## What the runs found

**A fleet without disks did not recover under reads.** Four followers at 1,500 reads/s, 768 MiB, a store of 50 MiB/s, CPUs 20
to 45% busy at first: 38 s after the loss of every disk the coverage was 5%, where 16 s would do. 4,000 page misses a second
filled the link, the fills yielded, and the write p99 was 3.2 times the usual. With the throttle on page misses that followed, at a load of 105 to 134, the disks were
filled after 22 s, or at 75% of the bandwidth, with 1.15 store bytes per pack byte. No write failed, and their p99 was 1.2 times
the usual in the median second. The followers failed 37,500 reads meanwhile.

```sh
bench/fleet.py local two-copies --data-mib 768 --merchants 500 --followers 4 --disk-mib 600 --read-rate 1500 \
  --write-rate 300 --sessions 25 --setup-seconds 26 --store-mib-per-s 50 --phases baseline=5 disk-loss=35
```

**32 empty followers with two copies read 3.5 bytes per pack byte**, at 5 reads/s each, 1,000 writes/s and 512 MiB. Fills took
379 MiB from the store, and page reads 1,660 MiB. From the eighth second all reported full coverage, while their disks had 12
to 100% of their shares and 40% of the reads went to the store; none was warm after 25 s. The write p99 was 1.5 times the usual
in the median second and 3.2 times in the worst. Three requests failed, as not sent by the generator.

With 10,000 writes/s, at a load of 170, the same start failed 197,000 writes. All followers together got one core, so
this proves nothing; but followers without a stream read the log from the store, and 32 such readers exceed its 100 MiB/s.
With full copies, 256 MiB and 1,000 writes/s, at a load of 110 and with the throttle, 162 writes failed, the store sent 1.7 bytes
per pack byte, and not every disk was filled after 22 s. The start of 32 followers has thus not met its target on one machine.

```sh
bench/fleet.py local cold-start --data-mib 512 --merchants 200 --memory-mib 128 --disk-mib 256 --read-rate 5 --sessions 1 \
  --node-option cache-copies=2 threads=1 --write-rate 1000 --setup-seconds 11 --store-mib-per-s 100 --phases baseline=8 cold-start=25
```

## On separate machines

Fourteen virtual machines: the store, the primary, eight followers with 8 cores and four more with 4. 6 GiB of random rows,
512 MiB of memory each, 10,000 writes/s, one run of each line. Their network is a tunnel in user space: the null server's p99
between two of them was 7 to 34 ms in the median second, and up to 490 ms. The full-rate readers check only the shape of replies.

| Copies, reads/s each, commit | Phase | Failed on the others | Their store share | Their p99: median; worst second |
| --- | --- | --- | --- | --- |
| Two, 40,000, before the fixes of the [collapse](pack-cache.md#a-collapse-after-twelve-minutes) | Baseline | 2.5 million, about half | 10% | Over 5 s |
| Full, 40,000, the same | Baseline | 380,000 | 0.01% | 1.6 s; over 5 s |
| Full, 15,000, f9a2f7e | Baseline | 0 | 0 | 3.7; 53 ms |
| | Empty restart | 0 | 0 | 3.4; 101 ms |
| | Kill | 0 | 0.12% | 6.8; 380 ms |
| | Pause | 0 | 0.12% | 3.8; 261 ms |
| | Slow | 0 | 0.33% | 5.7; 522 ms |
| | Rolling restart | 0 | 0.71% | 9.1; 1,795 ms |
| Two, 8,000, f9a2f7e | Baseline | 0 | 0 | 13; 22 ms |
| | Empty restart | 0 | 0 | 22; 124 ms |
| | Kill | 0 | 0.03% | 24; 83 ms |
| | Pause | 0 | 0 | 20; 52 ms |
| | Slow | 0 | 0.03% | 28; 230 ms |
| | Rolling restart | 0 | 0 | 31; 145 ms |
| | Add four | 0 | 0.001% | 68; 268 ms |
| | Remove two | 5 | 1.2% | 87; 2,181 ms |

- A follower restarted with an empty disk was ready after 1 s and failed no read, in both of the later runs. Its p99 did not
  stay under 5 ms, which this network does not allow.
- With full copies, followers that were killed or restarted failed 1,365 and 2,433 reads after they listened; the cause was not
  examined. Adoptions timed out while waiting for packs from peers (the benchmark gives them 1.7 s), and the write p99 of the worst
  second rose to 1.8 s.
- After the loss of every disk, with two copies under reads, no write failed and their median p99 was 1.26 times the usual. The
  store sent 151 of its 200 MiB/s, the disks were not filled after 60 s, and 3.7 million reads failed.
- 32 empty followers with two copies and 1,000 reads/s each (2f5d5b8): no write failed, but **their p99 was 8.7 times the
  usual**. The store was 99% busy and had sent 1.37 bytes per pack byte after 60 s, when the disks were not yet filled.

So the shared cache gives right answers and survives these faults, but misses its targets for latency and for cold starts.

## With holdings

Ten virtual machines with 8 cores: the store (200 MiB/s, `s3`), the primary and eight followers, each beside its generator. 12 GiB of
JSON rows (5 GiB stored), 1 GiB of memory, 10,000 writes/s and otherwise default options. The tunnel's CPU time counts toward the machines' load.
**One run of each line.** Disks and links were limited from outside during `external` phases. A p99 is that of the median second.

```sh
bench/fleet.py machine full-copies --data-mib 12288 --bench-option value-format=json --primary-disk --disk-mib 14000 ...
bench/fleet.py machine two-copies  --data-mib 12288 --bench-option value-format=json --primary-disk --disk-mib 3000 ...
```

| Copies, reads/s each, commit | Phase | Others: lag | Failed | From the store | p99; worst second, ms | Network p99 | Write p99 | Failed on the faulty follower |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Full, 40,000, 8d6ea87 | Baseline | 1 | 0 | 0 | 12; 82 | 9 | 148 | |
| | Disk at 4,000 IOPS | 2 | 0 | 0 | 12; 121 | 10 | 146 | 0 |
| | Disk at 30 IOPS | 1 | 0 | 0 | 11; 151 | 11 | 140 | 0 |
| | Link at 5 MB/s | 1 | 0 | 0 | 10; 154 | 12 | 149 | 180,000 |
| | Primary's disk at 30 IOPS | 1 | 0 | 0 | 10; 253 | 10 | 150 | |
| | Kill | 1 | 0 | 0 | 11; 185 | 10 | 152 | |
| | Pause | 1 | 0 | 0 | 9; 123 | 11 | 144 | |
| | Rolling restart, 5 s each | 2 | 12,675 | 0 | 23; failed | 15 | 150 | |
| Two, 20,000, 638f5e8 | Baseline | 1 | 0 | 0 | 30; 144 | 22 | 155 | |
| | Disk at 2,000 IOPS | 1 | 0 | 0 | 33; 302 | 17 | 153 | 0 |
| | Disk at 30 IOPS | 1 | 0 | 0 | 28; 256 | 14 | 145 | 0 |
| | Link at 5 MB/s | 1 | 0 | 0.0002% | 20; 109 | 20 | 153 | 285,000 |
| | Rolling restart | 2 | 0 | 0.015% | 31; 3,322 | 21 | 146 | |
| | Four added on the same machines | 13 | 2,456 | 0.06% | 115; failed | 53 | 158 | |
| Two, 20,000, cfa41df | Baseline | 1 | 0 | 0 | 32; 182 | 20 | 142 | |
| | Primary's disk at 30 IOPS | 1 | 0 | 0 | 29; 132 | 17 | 141 | |
| | Kill | 1 | 0 | 0 | 23; 55 | 15 | 135 | |
| | Pause | 2 | 0 | 0 | 26; 65 | 16 | 131 | |
| | Two removed | 1 | 0 | 0 | 25; 93 | 13 | 137 | |

- **Two copies at 40,000 reads/s exceed these machines** (88% busy). The baseline refused 0.1% of the reads and the faults up to 1%. The lag stayed
  at most 2, and at most 0.006% reached the store under any one fault. A kill during the primary's disk fault sent 0.4 to 0.7% there.
- Added followers saturated the four machines that they shared; the other four lagged by at most 4.
- At 40,000 reads/s a restarted follower serves only 300 to 4,000 reads in its first second, and refuses up to 94,000 of the backlog. The cause was
  not examined. At 20,000 it fails none.

| p99 of a follower over the 20 to 30 s after its restart, ms | Without a disk | Filling an empty one |
| --- | --- | --- |
| 20,000 reads/s, 60a2c48, alternating | 12, 14, 35 | 13, 18, 38 |
| 40,000, 8d6ea87 | 132 | 126 |
| 40,000, cfa41df, alternating; 92% busy | 72, 219, 375 | 428, 449, 457 |
| 40,000, 638f5e8, three copies at a time | 64, 88 | 325, 142 |

| Two copies, from empty disks | Write p99, usual; median; worst second | Failed writes | Covered after | Store bytes per pack byte | Store busy |
| --- | --- | --- | --- | --- | --- |
| 32 followers, 1,000 reads/s each, 8d6ea87 | 134; 189; failed | 25 | Over 60 s | 1.86 | 99% |
| The same, 638f5e8 | 129; 155; 1,044 | 0 | 48 s | 1.38 | 88% |
| The same, 60a2c48 | 146; 186; 839 | 0 | 46 s | 1.41 | 86% |
| 5 reads/s each, 638f5e8 | 141; 161; 810 | 0 | 38 s | 1.31 | 96% |
| Eight lose their disks at 40,000 reads/s, 8d6ea87 | 155; 146; 398 | 0 | 40 s | 1.26 | 79% |
| At 20,000, 60a2c48 | 134; 156; 363 | 0 | 39 s | 1.24 | 92% |

- In the first line the fills got almost nothing for 24 s, while the followers read 160 MiB/s in objects of about 100 KB. That matches the log, 32 times:
  a slow store ages the primary's proofs, so every follower fell back to reading the log, which kept the store slow. A follower now skips
  segments that its stream has delivered, and prefers the stream after a slow proof of its own. By itself that cut the log requests of a simulated
  follower from 500 to 116 per 1,000 segments. The second line also has the store's new adaptive limit.
- The bytes stay above 1.2 per pack byte because every follower reads about 0.9 MiB/s besides packs, also when warm, and its clients' pages while cold.
- After the loss of every disk the fills got about 140 of the 200 MiB/s, the writes 15 and the clients' pages most of the rest. Most reads of the first 20 s were refused.

**Busy machines lag without any faulty member.** At 40,000 reads/s on cfa41df, the four followers whose machines were at least 76% busy fell 4 to 7
checkpoints behind, and the others 2. The adoption thread's priority is not the cause. On 60a2c48, switching it between nice 5 and 0 every 30 s gave
the slowest follower with a disk a lag of 1, 5 and 5 against 4, 4 and 3. That thread ran 14% of the time, and waited for a CPU 32% against 18%. What it waited for
otherwise was not measured. A follower without a disk was overloaded in that run, and lagged by 7 to 11.

## With fewer messages

The setup of the previous section, with 4 cores for the store and 6 for the primary, after the changes for [congested networks](peer-congestion.md).
40,000 reads/s each, and one run of each group. The two commits ran on different machines, so their latencies do not compare.

| Copies, commit | Phase | Failed on the others | Their p99; worst second, ms | Network | Lag | Failed on a started follower once it listened |
| --- | --- | --- | --- | --- | --- | --- |
| Two, 8bbf9fc | Baseline | 1,425 | 48; failed | 26; 82 | 4 | |
| | Rolling restart | 57,595 | 59; failed | 28; 173 | 2 | 0 |
| Full, 8bbf9fc | Baseline | 0 | 8.1; 177 | 10; 25 | 1 | |
| | Empty restart | 0 | 6.7; 336 | 12; 233 | 3 | 64,178 |
| | Rolling restart | 17,790 | 18; failed | 14; 223 | 10 | 0 |
| Two, ed84312 | Baseline | 0 | 46; 252 | 20; 87 | 1 | |
| | Kill | 0 | 37; 129 | 16; 203 | 1 | 3,121 |
| | Pause, 5 s after that restart | 240,472 | 51; failed | 15; 234 | 1 | |
| | Slow | 0 | 46; 175 | 15; 102 | 1 | |
| | Empty restart | 0 | 47; 201 | 19; 202 | 1 | 192,823 |
| | Rolling restart | 1,222,345 | 70; failed | 20; 1,267 | 1 | 0 |
| Full, ed84312 | Baseline | 0 | 7.0; 132 | 11; 73 | 1 | |
| | Empty restart | 0 | 5.1; 54 | 11; 213 | 2 | 204,156 |
| | Rolling restart | 202,926 | 7.9; failed | 15; 263 | 1 | 14,359 |

**On ed84312 a restarted follower stalled.** From its second second it answered about 60 reads a second and sent almost no requests, until its clients
timed out after 5 s and reconnected. 8bbf9fc worked off its backlog slowly instead. A turn of the rolling restart also lasts 5 s, so a restarted follower's
timeouts count among the others'; the failures in `pause` have the size and the time of one such stall too.

The cause was client memory. Prefetches filled its shared queue, and their memory is freed only after the reads before them. Those then needed the
right to exceed the limit, which one client has at a time. Prefetches now get half of the queue. A busy machine reproduced it with one follower, 40,000 reads/s,
`--client-buffer-limit 128MiB`, and a peer that was stopped for most of the follower's first 2 s:

| | Reads answered in its second to fourth seconds | Failed after its first second |
| --- | --- | --- |
| 8bbf9fc | 4,240; 25,222; 42,516 | 33,192 |
| Before the change | 19; 289; 2,171 | 200,896 |
| After it, with all CPUs busy | 4,289; 25,592; 43,985 | 72,918 |
| After it, with a quarter idle | 3,037; 58,599; 85,505 | 0 |

The runs on separate machines were not repeated after that change.

On 8bbf9fc, a follower that filled its disk had a p99 of 135 ms in the median second, and one without a disk 85.

### Full copies, two copies and hedging

One 8-core machine, 0190087, three alternating runs. Each cell has the others' p99 of the median second in ms. No read of theirs failed or reached the store.

```sh
bench/fleet.py local two-copies --data-mib 3072 --bench-option value-format=json --followers 4 --memory-mib 256 --read-rate 5000 \
  --sessions 60 --write-rate 1000 --node-option threads=2 --store-mib-per-s 0 --setup-seconds 18 --phases baseline=10 pause=9 slow=9 kill=9
```

| | Full copies | Two copies | Two, with `--no-peer-hedging` |
| --- | --- | --- | --- |
| Baseline | 3.3, 3.4, 2.9 | 3.7, 3.7, 5.5 | 3.3, 5.9, 3.4 |
| The null server meanwhile | 2.0, 2.0, 1.5 | 1.5, 1.4, 2.3 | 1.4, 2.7, 1.4 |
| Pause | 4.2, 4.1, 1.8 | 2.4, 3.9, 2.7 | 2.4, 5.2, 3.5 |
| Slow | 5.2, 4.2, 1.8 | 2.6, 5.1, 2.8 | 2.8, 4.7, 4.9 |
| Kill | 5.5, 3.9, 1.4 | 2.6, 4.4, 2.1 | 1.7, 3.9, 3.5 |
| p99.9 of the second in which the pause begins | 9.8, 6.1, 5.4 | 5.6, 6.5, 8.0 | **91, 102, 80** |
| CPU time per read in the baseline, µs | 121, 121, 118 | 147, 144, 153 | 141, 149, 139 |

Two copies cost 23% more CPU time. Hedging by itself leaves the p99 alone, cuts the p99.9 at a pause's onset 14 times, and costs about 4% more CPU time.

### Cold fleets

With 32 empty followers on 8bbf9fc, the fills got about 140 of 200 MiB/s, the followers' manifests and pages 30, and the writes 15. The budget fell by 30% whenever
the mean of some 17 log writes crossed its threshold, which noise did even at four downloads. It now falls in proportion to the excess, and misses get a tenth of
the bytes instead of a fifth. Eight followers on one machine then refilled at 85% of the bandwidth, with 1.08 sends per pack. That run had only 2,000 reads/s each
and 2,000 writes/s, and no counterpart before the change, so **it does not show the gain**. Neither it nor the 32 followers were repeated at full load.

On 82335ad, 32 empty followers on one busy 32-core machine (3 GiB of rows, 200 reads/s each, 10,000 writes/s, one run) took 1.09 sends per pack, and 1.64 store
bytes per pack byte. The refill took 14 s at **50%** of the bandwidth, with the CPUs up to 98% busy. No write failed; their p99 was 172 ms against 135, and 730 in the worst second.

Each follower reads 0.9 MB/s of manifests and page lists, which `store_bytes_per_pack_byte` includes and `sends_per_pack` does not. Sending them on the replication
stream was rejected on paper: it moves the load from the store to the primary's link, and a follower that is cut off from the store would adopt checkpoints that it cannot read.

### 150 members

Peers beyond 62 were assumed to hold what they own, at the cost of a ranking per such peer and read; the mask now has 256 bits. With 150 cache-only nodes on one
8-core machine, each took 3.7% of a core, and their warm threads 4.3 cores together, mostly for idle updates of holdings. With a longer interval for nodes that serve
no reads it was 2.0%, and a run with `--check-answers` passed through faults of a cache node, a follower and the primary. It had 3 GiB of rows, so the changes for 200,000
packs are not measured. Each cache-only node still reads every manifest, and lists a running import for a fifth of the time.

## After the stall was fixed

89a2541 on ten other small machines, twice for each configuration, with a warm-up of 5 s and then 15 s. The store had 400 MiB/s, as in "With fewer messages".
`bench/fleet.py machine full-copies|two-copies --data-mib 12288 --read-rate 40000 --phases baseline=30 empty-restart=20 pause=15 rolling-restart=5`

| Failed reads | Full copies | Two copies |
| --- | --- | --- |
| The empty follower, once it listens | 75,587; 74,322 | 82,785; 51,288 |
| The others, during that restart and the pause | 0 | 0 |
| Rolling restart: in the follower's turn, once it listens | 0; 0 | 5,118; 0 |
| Rolling restart: outside its turn | 0; 0 | 54,307, all on a follower that had just restarted; 0 |

None of the 36 restarts stalled. An empty follower answers only 9,000 to 12,000 reads in its second second, refuses from its fourth, and is normal after 8 to 10 s.
With two copies, 0.17 to 0.23% of the others' reads reached the store during the pause, against a target of 0.1%.
