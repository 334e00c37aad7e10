# What a busy reader thread spends

**Problem.** At [the peak](peak-workload.md), a follower has to become about a quarter cheaper. This attempt counted the readers' system calls and went for batching. It made saturated readers
8 to 14% cheaper for clients with short pipelines. **It shows no gain on the peak workload itself.**

## Method

The machine had a load of 30 to 130 on 32 cores, and no hardware counters. Two followers therefore ran at the same time, with two CPUs each, which they exchanged every second. They had 2 GiB of JSON rows
behind 256 MiB, 10,000 scattered and other writes/s, 400 new connections a second, a tenth of `LATEST` reads, and no busy polling. Each run measured 12 s. Two copies of one binary differed by up to 7% before
the CPUs were exchanged, so distrust any difference under 5%. The closed loop has 100 connections with pipelines of 3, unless noted. Open-loop runs near the capacity often began to refuse reads when other programs took the device.

## Where the time goes

Shares of the readers' samples, at 0.6 device reads per read or fewer:

| | Open loop, half of the capacity | Open loop, overloaded |
| --- | --- | --- |
| `send`, with the client's side of the loopback | 25% | 14% |
| `io_submit`; its notification of the device | 14%; 4% | 11%; 2% |
| `recv`; the acknowledgements that it sends | 4%; 1% | 10%; 6% |
| `epoll_wait`, with sleeping; `epoll_ctl` | 8%; 1% | 6%; 2% |
| User space; LZ4; the tree descents | 41%; 6%; 3% | 51%; 6%; 3% |

A new connection's accept, session and login take 2.5% together, and stealing 1%. Completions were already taken from the kernel's ring.

## The cause that the counts showed

A saturated reader polled once per four requests, and sent 2.1 times per pipeline of 3. Three quarters of its connections were in the CPU's fair queue, all in one flow.

The benchmark's tables are named like `bench:00000001:4`, so **all its merchants are one tenant**, whatever `--merchant-tenants` promised. A flow may do 128 KiB of work per round unless it has been the only one
for a second. But each new connection starts as a flow of its own, and a long input or read is in the tenant's bulk flow, so that exemption never applied. This holds for every database with one tenant.

Commit 36f4623e let the exemption go by tenant. A sole tenant queued only its bulk flow, which got half of each round. The price was that a second tenant's first request could wait for one long round.
**It was reverted.** It gained nothing at the peak, and could not help a shop with a tenant for each merchant, so it would mainly have flattered the benchmark.

| Closed loop | Before | After |
| --- | --- | --- |
| Readers' µs per read, four runs | 36.0, 40.5, 36.6, 41.4 | 33.1, 34.9, 31.9, 37.7 |
| The whole process | 45.7, 51.0, 45.6, 53.4 | 44.8, 46.6, 42.3, 51.2 |
| `send`; `epoll_wait`; `io_submit` per read | 0.71; 0.25; 0.14 | 0.52; 0.08; 0.04 |

The control thread took 1.5 µs more per read, probably for more frequent proofs. In three open-loop runs the readers' time changed by -3, +3 and -2%. The two of them that overloaded the node refused 46,000 and
9,000 reads before, and 44,000 and 29,000 after. A thread that refuses reads queues them whoever sends them, so the change does not apply there.

## The peak on an idle machine

One follower, `bench/run.py peak --followers 1 --keep-data --seconds 10`, in three alternating rounds on one database. "After" also had the slices and the deeper disk queue of the next section.

| Run | 1, before | 2, after | 3, before | 4, after | 5, before | 6, after |
| --- | --- | --- | --- | --- | --- | --- |
| Thousand reads/s answered, of about 87 | 78.7 | 68.9 | 73.9 | 74.7 | 72.2 | 74.5 |
| Device reads per read | 0.58 | 0.82 | 0.79 | 0.85 | 0.79 | 0.84 |
| Readers' cores | 3.12 | 3.05 | 3.13 | 3.04 | 3.06 | 3.06 |

All four CPUs were busy, and every run refused reads. After each run, five variants took turns for 3 s at 58,000 or 68,000 reads/s. The follower was overloaded at those rates too, so a backlog passed from one variant
to the next, and they could not be ranked.

## Not kept

| Change | Result |
| --- | --- |
| A connection holds its replies while its next read waits, until the thread is idle or for 1 ms | Pipelines: 0.51 instead of 0.57 sends per read, and 1 to 5% less time in three runs. Open loop: nothing. |
| Disk reads are submitted and answered between the watchers of a long poll, and posted callbacks get four times the watchers' time | The first runs suggested 0 to 7%. Four later ones gave 2, 5, 0 and 10% more time. |
| A started read needs no second turn | Not measured apart. It raised the slowest refusal in `session_overload_test` above its limit. |
| Readers get the disk depth that the background threads cannot use, 45 instead of 27 | No valid measurement. It would lengthen the device's own queue, which is not fair. |
| The program's code is in huge pages | 3% and 0% more time |

## Instructions of cached reads

Cached gets had become 4.6% slower since a8cbd76d, and scans 3.3%. These are the reader's instructions in user space per read, counted by Callgrind on 16 MiB in 1,600 tables. The run of 012bb277 had a quarter
of the others' read rate, which inflates the share of periodic work.

| | Get, pipeline 16 | Get, unpipelined | Scan of 20 rows |
| --- | --- | --- | --- |
| a8cbd76d, two runs | 3,243; 3,268 | 4,930; 5,041 | 19,131; 19,059 |
| 012bb277 | 4,176 | 6,126 | 20,369 |
| The reply's header is formatted once per position, which saves about 100 | 3,612 | 5,496 | 19,943 |
| A new compiler profile | 3,411 | 5,249 | 19,047 |
| The usage counters skip the hash lookup for the previous request's tenant | 3,280 | 5,122 | 19,059 |
| With 200 tenants: a8cbd76d; now | 3,214; 3,421 | 4,916; 5,241 | 18,629; 19,098 |

So the causes were the usage counters, with 175 instructions, and the inlining that the outdated profile had lost, not expiry. With a tenant that changes at every request, the counters still cost 6%.
The rates were not timed again.

`AUTH` also collected the node's whole status, for a role that only `HELLO` reports. That was about half of a login's 0.7% of the readers' samples.

## What stands in the way

- **Device reads.** A minute of the peak's writes raises them from 0.58 to about 0.8 per read. Each takes [about 16 µs](miss-cpu.md).
  At 87,000 reads/s, 0.8 would also be 70,000 a second, close to the device's limit.
- **The kernel takes half of a reader's time,** and an unpipelined client needs a `recv` and a `send` for each read. At a p99 of 2 ms, few connections have two requests at once, so there is little to merge. Only a backlog
  of several milliseconds makes a read a fifth cheaper: 33 instead of 40 µs in one run that caught up.
- **The rest is flat.** Besides LZ4, copies and the descents, no function in user space has over 1.1%.
